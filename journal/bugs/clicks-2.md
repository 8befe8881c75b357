# clicks-2: a button stays dead for as long as an editor keeps clicking it

**Found by** an independent test of the pages' fixes. The fix of [page-1](page-1.md) caused it.

**Steps.** Delete 60 files, and open **Deleted files**. Click one **Bring back**. Without moving the mouse, turn the wheel until another is under the pointer, and click that 1.5 s after the first. Do so six times. Then click the last one six times more, once a second.

**Seen.** Only the first file comes back. Twelve clicks over 16 s do nothing, and nothing says so. A click after a rest of 3 s works. 0.2.0 takes every click.

**The promise.** [The manual](../../docs/editors.md) has a button ignore only "a second click on the same spot within 2 s".

**Cause.** In `crates/gateway/console/press.js`, a click that is ignored starts the 2 s again, and scrolling doesn't count as taking aim.

**Fix.** An ignored click doesn't prolong the wait, and the wheel ends it.

**Test.** `clicks_that_are_ignored_do_not_prolong_the_wait`.

**Cost.** None.
