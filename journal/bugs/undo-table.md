# undo-table: a writer can grow the table of hidden versions without limit (open)

**Found** while [undelete](../undo.md) was designed.

**How it shows.** Each overwrite or deletion leaves a row for the grace period, even a put of the same empty file.

No fix was built, for these reasons:

| fix | why not |
| --- | --- |
| drop a key's or a token's oldest rows | a thief could push a master out by overwriting it often enough, against promise 19 |
| keep no row for a value that is written again | `undelete --by` and `--since` need to know who wrote when, and a writer would alternate two values |
| refuse edits beyond a quota | it would be sound, but stops a large honest clean-up. The same token can grow the tables of objects and events as fast, so it takes quotas for all three |

`status` warns of a mass deletion, and the events name the token to revoke.

**Test.** `a_writers_repeats_of_one_put_do_not_each_leave_a_hidden_version`, which is expected to fail.
