# net-3: a rolling reboot of the coordinators fails reads (open)

**Found by** an independent test of the network.

**It takes.** Plain use, and a race of a few milliseconds that steady reads meet.

**Trigger.** Two coordinators, one at a time: SIGTERM, the machine is off the network for 10 s, and it starts again. The next follows 10 s after `status` shows both running. 16 to 24 clients read an S3 object.

**Seen.** As one stops, 1 to 17 reads get 503, "c2:7410: Connection refused", though c1 has been well for 10 s.

**Cause.** (by reading, and by the control): crates/wire/src/link.rs. A link redials for 5 s after it was last asked about (`INTEREST`), and then keeps its last failure for up to 60 s (`next_dial`). If that was a timeout, `Link::send` fails the next calls at once, however old it is. crates/wire/src/any_of.rs, `rounds`, makes its three rounds with no pause, so they can all be over before the new handshake is. On a real network the handshake takes longer, and so do the refusals.

**The same mistake.** The same after a coordinator was frozen or cut off, if the other stops within a minute. Any first call on a link that nobody watches: `Coordinator::admit`'s probe, `check_name`, and a gateway's reading link to a node that is back.

**Why it is open.** No fix has been tried yet. Suggested, from reading: forget a failure once the link has stopped redialling, so that the next call waits for a dial.

**Test.** `scripts/repros net-3` runs [its script](../../repros/net/a-rolling-reboot-of-the-coordinators-fails-reads.py), which is expected to show the bug.
