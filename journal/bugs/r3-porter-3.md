# r3-porter-3: `rm --unfinished` stops at its first failure

Promise. **Open.** An independent test found it.

**How it shows.** In `rm --unfinished A B`, A has no parts, since its upload has finished or expired. The command names no ID, never tries B, and exits with 3, which a script takes for "gone already". B's parts go on counting against the quota. A rerun after a partial success fails in the same way.

**The promise.** "`put`, `stat`, `rm` and `restore` try all their arguments, and exit with the worst code" ([commands.md](../../docs/commands.md#exit-codes-json-and-configuration-files)).

**Cause.** Its loop (shardtide/src/holds.rs:112) returns at the first error.

**A fix, untried.** Use `try_all`, as the other forms of `rm` do.

**Test.** [The script](../../tests/regression/commands/rm-unfinished-stops-at-its-first-failure.py).
