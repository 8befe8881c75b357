# usage-2: tagging a key's versions costs the mirror their square

**Found by** an independent test of the clients and connectors. It is open, and came with the fixes after 0.2.0.

**How it showed.** Each of a key's 80 versions got a tag. The next `mirror` asked the original for 410 pages of versions, and for 18 if there were 16. Release 0.2.0 asked for 5 and 1. At that rate 1,000 versions take a million lookups at each site. A round ends only with its last key, so a follower copies nothing new meanwhile.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the tags of every version are copied. The time should grow no faster than the job.

**Cause.** `KeyRun::carry_out` in `crates/shardtide/src/mirror/key.rs` goes on without a new plan only within a run of copies or of removals. After a `Step::Tag` it returns, and `finish` reads every version at both sites again. By reading, so it does after each removal that the copy refuses for a lock, in every run with `--delete`, and after each lost version. A key is also read whole once for each page of events that names it.

**Suggested fix.** Treat a run of tags like a run of removals, and go on with the other removals after one that is locked, unless that one would come to the top.

**Test.** [The script](../../tests/regression/mirror/tagging-a-keys-versions-costs-the-mirror-their-square.py).
