# rights-4: a member's nameless blobs pass the quotas of all its groups

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** A token has a scope of its own and a group. Its bucket and its group each have a quota of 1 MB, as [the manual](../../docs/quotas.md) advises. Five runs of `shardtide put` save 20 MB, and `usage` shows both quotas unused. Parts that have no name yet pass in the same way.

**Cause.** If a token's own role can add, however narrow its scope, no group is among the payers of its nameless blobs (protocol/src/usage.rs).

**A fix, untried.** Charge such a blob to a group that has room, whenever a group lets the token add.

**Test.** [A script](../../tests/regression/space/a-members-nameless-blobs-pass-all-its-groups-quotas.py), which is expected to show it.
