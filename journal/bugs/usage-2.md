# usage-2: tagging a key's versions costs the mirror their square

**Found by** an independent test of the clients and connectors. **Fixed.** It came with the fixes after 0.2.0.

**How it showed.** Each of a key's 80 versions got a tag. The next `mirror` asked the original for 410 pages of versions, and for 18 if there were 16. Release 0.2.0 asked for 5 and 1. At that rate 1,000 versions take a million lookups at each site. A round ends only with its last key, so a follower copies nothing new meanwhile.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the tags of every version are copied. The time should grow no faster than the job.

**Cause.** `KeyRun::carry_out` in `crates/shardtide/src/mirror/key.rs` goes on without a new plan only within a run of copies or of removals. After a `Step::Tag` it returns, and `finish` reads every version at both sites again. By reading, so it does after each removal that the copy refuses for a lock, in every run with `--delete`, and after each lost version. A key is also read whole once for each page of events that names it.

**Fix.** A run of tags goes on from one plan, and checks only the version that it is about to tag. After a locked version, the other removals are tried too, except those that could change what the key shows. A key is still read again for each version that the original has lost.

**Cost.** None.

**Tests.** `test_a_key_is_not_read_again_for_each_tag_or_locked_version`, and [the script](../../tests/regression/mirror/tagging-a-keys-versions-costs-the-mirror-their-square.py).
