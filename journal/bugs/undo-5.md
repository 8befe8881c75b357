# undo-5: `undelete --by` brings back a stale draft after a repeated put

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** The token put the master again unchanged, and then deleted it. An older draft came back.

**Cause.** Every value that had been rewritten unchanged ranked below all others.

**Fix.** That now holds only for the values that the selected edits wrote themselves.

**Test.** `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`, and `a_key_gets_the_value_that_it_had_before_the_selected_edits`.

**Cost.** None.
