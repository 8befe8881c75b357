# zeroes-1: zeros that had once been confirmed counted as damage while the whole disk gave zeros

**Found by** an independent test of the fix of [zeroed-files](zeroed-files.md).

**How it showed.** A node's files gave zeros for a moment, and were then found sound. When its whole disk later gave zeros, those slivers were doubted and counted as rotten. None was freed.

**Cause.** The store remembered where it had confirmed zeros, also once they had proved to be a lie.

**Fix.** It forgets them all whenever a second look finds something sound.

**Test.** `zeros_that_were_a_lie_are_confirmed_again_the_next_time`, and `scripts/repros zeroes-1`.

**Cost.** After a disk has lied, real zeros are confirmed once more.
