# undo-6: `undelete`, run again, undoes its own work

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** `--undo` swapped two values each time, and `--since` chose the garbage once its window had slid.

**Cause.** Nothing said that a key's object was an undelete's work.

**Fix.** The object [says from when](../what-a-key-showed.md#a-second-run) edits were undone. `--since` also takes the date that a plan prints.

**Test.** `test_a_second_run_changes_nothing_though_its_window_has_moved`, and `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`.

**Cost.** A narrower `--since` after a wider one prints `keep`, and so does a second `--undo`.
