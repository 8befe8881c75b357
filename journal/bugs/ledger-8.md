# ledger-8: a node whose heartbeats were heard but refused didn't count against f

**Seen.** By reading, and then in a test. A coordinator that lags refuses a heartbeat, and still notes that the node is up. If the node reaches no other, it never learns of the uploads that it misses, and the margin was too high for as long.

**Cause.** Only the node says that it is behind, and it looks only when it gets an answer.

**Fix.** Each heartbeat already names the time of the last answer. A node that names the same one for over 5 s counts as behind, in `status` and for `maintenance`.
A switch doesn't carry that over to its successor, since nothing is known to be missing. Having the node say it would make a whole fleet seem behind after every outage of the coordinators.

**Test.** `a_node_that_is_heard_and_gets_no_answers_counts_against_f`.

**Cost.** A field in the record of liveness. While the ledger is so slow that every coordinator refuses heartbeats, the margin is negative.

**An independent check** followed where the new margin goes: to `status`, the metric and `maintenance`. Replacements, early changes and the gateways go by the fleet's own margin, so a slow ledger sets off none of those.
Its test now has the node report first, since [one that hasn't](E2.md) counts against f as well.
