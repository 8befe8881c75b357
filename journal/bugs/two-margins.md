# two-margins: `maintenance` was refused just after `status` had shown a full margin

**Fixed.** A wrong refusal, with no loss. **Found by** `wiped_nodes_count_against_f_from_the_moment_that_they_return`, in CI.

**How it showed.** Two wiped nodes of ten had healed, and `status` said so. `maintenance` of a third was then refused: "40 shards would be away where at most 8 may be". There are 40 in all.

**Cause.** There were two, found by reading, since CI keeps no logs.

- The margin goes by the fleet and by the liveness record. A command read the fleet in a transaction, but took the record from its coordinator's own copy, which is up to a heartbeat old.
  So one coordinator knew that the two were no longer behind, and the other didn't yet. The reverse could happen too: a margin that `status` had shown to be lower came back for a moment.
- The refusal didn't wait for heartbeats, rightly, since none could have helped. But its message counted every node that hadn't sent one since the command. So nothing had ever counted 40 shards as failed.

**Fix.** `status`, `maintenance`, `retire` and every plan read the record's version in a transaction, and the record itself if their copy is another. If that read fails they use the copy, since `status` is needed most then.
An early refusal counts only the shards that it went by. Any test that waits for something in `status` and then relies on it could meet the first cause, if it has two coordinators, as all the judged ones do.

**Test.** `what_one_coordinator_has_shown_of_a_node_the_other_goes_by_at_once`. It fails with the own copy put back.

**Cost.** With two coordinators about every second `status` reads the record, without the lock. Metrics still go by the own copy.
