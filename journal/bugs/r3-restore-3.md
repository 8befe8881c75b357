# r3-restore-3: a catch-up that was run again took a file down

**Found by** an independent test of 0.3.0.

**How it showed.** `rm --all` of a blob with a name takes nothing down. An editor later deleted the name. After a second replay the blob got 410, and couldn't be undeleted.

**Cause.** The row said only that everybody's holds were dropped. Each replay judged anew whether that was a takedown, by a catalog in which the name had gone.

**Fix.** That outcome is recorded only of a takedown. Otherwise the row has each holder's drop, as it had already. It needs no new field or version.

**Left.** Rows that 0.3.0 wrote are still judged anew.

**Test.** `dropping_the_holds_of_a_named_blob_is_no_takedown_once_the_name_has_gone`.
