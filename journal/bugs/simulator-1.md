# simulator-1: under Red Stuff a busy helper forgot its symbols

**How it showed.** With f shards dead and no other fault, the `unreplaced` storm took 253 s, of a bound of 214. Survivors read 3.6 times what they store.

**Cause.** A helper dropped its symbols, and its list of lost shards, when no call had *begun* for 30 s. Calls that were queued for the repair rate didn't count,
so the busiest helpers looked idle. A rebuilder sends that list once a pass, so each then cost a scan of its own.

**Fix.** A helper counts the calls under way, and is idle only from the end of the last.

**Tests.** `a_helper_is_idle_only_from_the_end_of_its_last_call`, and `red_stuff_keeps_its_bound_when_the_nodes_that_stay_take_over_f_dead_shards`.

**Cost.** Nothing.

**An independent check** ran this storm and `survivors-fail` at a tenth of the rate, with T = 600 s, and both read what they do at T = 60 s. By reading it found another way to the same loss. A helper
that has answered is truly idle while its rebuilders wait 30 s for a slower one, so it forgets the list, and they did not send it again within the pass. A rebuilder now repeats the list to a helper that it has not
asked for 15 s (`a_helper_that_may_have_forgotten_the_lost_shards_is_told_again`). Neither storm showed a difference. A helper that had restarted unnoticed between two calls still waited for the next pass. Now its answer says that it has no list, and the next call brings one (`a_helper_that_has_restarted_asks_for_the_lost_shards`). That is a byte in each answer.
