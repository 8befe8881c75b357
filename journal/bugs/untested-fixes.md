# Fixes that had no test at 6b9345b

Each of these was in 6b9345b, and no test failed without it. Each test below has been seen to fail with its fix switched off, and to pass with it.

| fix | commit | test |
| --- | --- | --- |
| A rebuild that meets a deletion doesn't wait a time slot for each helper that it turns to | d7dc046 | `helpers_that_stand_in_for_others_are_not_asked_a_time_slot_apart` |
| A decoder waits for its epoch's roster | cedda27 | `a_decoder_whose_coordinator_has_yet_to_hear_of_the_switch_serves_the_new_holders` |
| A decoder answers once nine tenths of the holders have stored their slivers | [grid-repair](../grid-repair.md) | `one_slow_holder_of_ten_does_not_hold_up_the_answer_but_two_do`, which fails if it waits for all, and if it waits for none |
| A coordinator that lags sends a node on at once | 09926ae | `a_coordinator_that_lags_sends_a_node_on_without_waiting_for_the_lock` |
| It keeps the heartbeats that it can't check | 04e8d36 | `a_heartbeat_that_is_refused_for_want_of_the_lock_still_shows_that_its_node_is_alive` |
| A heartbeat waits for the ledger no longer than a coordinator may lag | 043d87b | `a_heartbeat_does_not_wait_for_the_lock_until_its_node_counts_as_dead` |
| A lost blob is named in the transaction that finishes the change | cab6771 | `the_first_status_after_a_change_names_the_blob_that_it_finished_without`. It showed that the fix held at only one coordinator: [change-30](change-30.md) |
| No part is called lost while one of its holders is dead | 6e2c6fd | `no_part_is_called_lost_while_one_of_its_holders_is_dead` |
| An upload pauses when the ledger is in an earlier epoch | 23525b1 | `an_upload_pauses_while_the_ledger_is_in_an_earlier_epoch` |
| A read with a view from before the stripe is tried again | 6b9345b | `a_read_that_began_with_a_view_from_before_its_stripe_is_tried_again`, which is older than this page and wasn't switched off for it |
