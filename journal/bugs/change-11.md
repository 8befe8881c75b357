# change-11: the scrub and `fsck` passed a sliver that was wrong when it was stored

**How it showed.** `fsck` was clean while a sliver failed its gateway's checksum. No healthy read touches parity, so such slivers could add up unseen.
And a primary that was wrong before its checksum was made failed every decode, so a successor that needed one was never ready.

**Cause.** `Node::put` stored what it was sent, and the scrub checked only the store's own checksum, which vouches for whatever it was given.
A decode always chose the same primaries.

**Fix.** `put` verifies every sliver before it stores any, and refuses the call otherwise. `Store::verify` hands the scrub the bytes that it has read, and the scrub
checks them as repair does. A decode that misses the root fetches the spare primaries, and does without the others a group at a time.

**Tests.** `a_sliver_that_fails_its_checksum_is_neither_acknowledged_nor_stored`, `fsck_finds_slivers_that_were_wrong_when_they_were_stored`,
`a_decode_goes_round_a_primary_that_was_wrong_before_its_checksum_was_made`.

**Cost.** One more CRC-32C of each byte that is uploaded or scrubbed. No format or message has changed.

**What is left.** A sliver that was wrong before its checksum was made: [A6](A6.md).

**An independent check** read each way by which a sliver reaches the store, and the decode's second try, and found nothing.
