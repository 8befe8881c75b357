# undo-table: a writer can grow the table of hidden versions without limit (a limit)

**Found** while [undelete](../undo.md) was designed.

**How it shows.** Each overwrite or deletion leaves a row for the grace period, even a put of the same empty file.

No other fix was built, for these reasons:

| fix | why not |
| --- | --- |
| drop a key's or a token's oldest rows | a thief could push a master out by overwriting it often enough, against promise 19 |
| keep no row for a value that is written again | `undelete --by` and `--since` need to know who wrote when, and a writer would alternate two values |
| refuse edits beyond a quota | it would be sound, but stops a large honest clean-up. The same token can grow the tables of objects and events as fast, so it takes quotas for all three |

**No server that takes the writes can do better.** Promise 19 says that each overwrite can be undone for the grace period, to the value and the date of one's choice. A writer makes k overwrites, each with new metadata of its own choosing.
Those k values can each be read back, so the server stores at least all of them. It can keep fewer only by breaking that promise, or by refusing writes, which is a quota. To merge exact repeats would pass the test below and stop nobody.

It is also no new power. The table has at most two rows for each edit of the last grace period, and they then go. The same edits could have made keys, which stay for good.

`status` warns of a mass deletion, and the events name the token to revoke.

**A [quota](../usage.md) bounds it.** One on the bucket, the token or its group limits the hidden versions to twice its objects. A writer's undeletes end at four times, and deleting is never refused.
A writer with no quota can still grow the table, as it can fill the disks. Delete markers and events have no quota.

**Tests.** `a_writers_repeats_of_one_put_do_not_each_leave_a_hidden_version`, which is expected to fail, and `under_a_quota_a_writers_repeats_leave_only_so_many_hidden_versions`.

**A quota by default** was considered, and not built. Any number would refuse some honest writer: one file that is saved every second leaves 604,800 rows in a week. A thief would only turn to new keys, which no default can limit.
