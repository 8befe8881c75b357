# scribe-9: a resumed copy gets the date of its first try

**Found by** an independent test of the first fix of [scribe-3](scribe-3.md), which brought it. **Fixed.**

**How it shows.** A mirror is stopped in the middle of a large file, which is then renamed. The next run saves it with the date of the first, and then once more with its true date. The copy has two versions where the original has one.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the dates of every version are copied.

**Cause.** As in [scribe-8](scribe-8.md). `ObjectWrite::modified` allows no date after the request's, which `name_parts` has set back to the first part's.

**Fix.** The fix of [scribe-3](scribe-3.md) that brought it was replaced.

**Cost.** None.

**Test.** [The script](../../tests/regression/mirror/a-resumed-copy-gets-the-date-of-its-first-try.py).
