# eighth-1, sixth-4: a resumed rebuild retired guessed nodes unnamed, or against `--retired none`

**Found by** an independent test of the fix of [seventh-1](seventh-1.md).

**How it showed.** A run guessed who had retired, took the ledger over, and was killed. With a longer list the next run started over, and left those nodes `retiring` without a word.
With any list it overruled `--retired none` ([sixth-4](sixth-1.md)). A guessed node that it left out was retired unnamed too.

**Cause.** Taking over writes the guess into the fleet, and the next run reads that fleet as its backup, in which a leaver is the operator's intent. The two earlier fixes only chose what to say about it.

**Fix.** The progress lists the leavers that are only guesses, also across a start from the beginning. Nothing takes the ledger's word for those. Every run holds the standing guess against its own flags,
so `none` ends it at any stage, and what stands is named.

**Not chosen.** To leave the guess out of that fleet. A run that starts over would then give slices to a node that may be erased, since the first run's fleet hides the grounds for the guess.

**Tests.** `also_once_the_ledger_has_that_guess_and_whatever_the_list`, `a_killed_runs_guess_that_stands_is_named_by_the_next` and `and_retires_no_node_that_the_next_leaves_out` kill the first run after every page.
Also `the_operators_word_outlasts_a_second_kill`, and `scripts/repros eighth-1 sixth-4 seventh-1`.

**Cost.** One more field in a rebuild's progress. A resumed run with a shorter list may ask who had retired, if the guess has become most of the nodes.

**A relative, found by the simulator** (seed 7, at the time). A node had retired, that was undone, a switch gave it slices, and the ledger went back before the memos were written anew.
They still had its secret as ended, so the rebuild retired it against its own backup, and `status` offered it with the only copy of a shard. Now a backup of a later epoch overrules such memos
(`a_backup_of_a_later_epoch_overrules_a_memo_that_has_missed_an_undoing` covers the node's own). With no backup, or an older one ([seed 14000804](../simulation.md)), the record of edits does: it has each confirmed undoing, now with its commit, and overrules the memos from before that
(`the_record_of_edits_overrules_a_memo_that_has_missed_an_undoing_but_no_later_one`). It doesn't if a gap follows, which may hide a second retirement.
