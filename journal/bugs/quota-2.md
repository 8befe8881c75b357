# quota-2: a quota refuses a new cut that fits, and keeps its parts

Promise. **Fixed. Found by** an independent test of quotas.

**How it shows.** An editor with a quota of 50 MB replaces a master of 30 MB with another of that size. Through S3 that works. `put --to` is told that there is room, sends parts until the quota is full, and exits with 1. Those parts stay as `unfinished`, and no command removes them. In one run they left 1% of the quota, and her next file was refused too.

**The promise.** [A quota](../../docs/quotas.md) refuses an upload that would take all but `hidden` past it.

**Cause.** `Txn::admit_part` credits the object that an upload will replace only if the upload has a name. The parts of `put --to` have none.

**Fix.** As for [quota-1](quota-1.md). The parts of a put that is rightly refused still stay, since a master may be nearly sent when another editor fills the quota. The refusal now names `rm --unfinished`, which drops them.

**Tests.** `test_the_parts_of_a_put_need_only_the_room_that_it_will_add`, and [the script](../../tests/regression/space/a-quota-refuses-a-new-cut-that-fits-and-keeps-its-parts.py).
