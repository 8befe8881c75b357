# net-3: a link failed calls at once for a silence that was up to a minute old

**Found by** an independent test of the network.

**It takes.** Plain use, and a race of a few milliseconds that steady reads meet.

**Trigger.** Two coordinators, one at a time: SIGTERM, the machine is off the network for 10 s, and it starts again. The next follows 10 s after `status` shows both running. 16 to 24 clients read an S3 object.

**Seen.** As one stops, 1 to 17 reads get 503, "c2:7410: Connection refused", though c1 has been well for 10 s.

**Cause.** (by reading, and by the control): crates/wire/src/link.rs. A link redials for 5 s after it was last asked about (`INTEREST`), and then keeps its last failure for up to 60 s (`next_dial`). If that was a timeout, `Link::send` fails the next calls at once, however old it is. crates/wire/src/any_of.rs, `rounds`, makes its three rounds with no pause, so they can all be over before the new handshake is. On a real network the handshake takes longer, and so do the refusals.

**Fix.** Once a link has stopped redialling, its next call dials and waits.

**Test.** `a_silence_that_nobody_has_checked_since_fails_no_call`. `scripts/repros net-3` runs the script that first showed it.

**Cost.** The first call to a peer that is still silent, after 5 s with none, waits 3 s. Reads go round such a peer, as before.
