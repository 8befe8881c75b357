# rights-1: a file that was put again yesterday expired today

**Found by** an independent test of 0.3.0.

**How it showed.** Under a rule of 30 days, four files were put again on day 30, and were told that they were saved. On day 31 the rule deleted them. Only a `write` token's PutObject began the days anew.

**Cause.** A put of the value that a key has keeps the object if its token may not overwrite, and so does `put --to`, which sends nothing. Both moved only `began_in`, and outside the record.

**Fix.** All those routes, and an undelete of a value that the key has, apply the outcome `Renewed`. It moves both clocks of the object's arrival, and leaves its version, date and ETag alone. Before version 14 it takes effect with no row, and an older coordinator heeds it too, since a rule needs both clocks.

**Cost.** Each such put writes its object's row. Its outcome takes the place of `Unchanged`.

**Left.** It leaves no event, since a nightly `put` of a million unchanged files would post a million notifications. So a mirror's copy keeps its own days.

**Test.** `a_put_of_a_keys_own_value_renews_it_by_any_tool_and_role`, `a_put_that_keeps_its_object_begins_its_days_anew` and `a_rebuild_leaves_every_table_as_it_was`.
