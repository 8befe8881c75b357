# rebuild-2: a rebuild that lacked an earlier join secret had the nodes delete their record of edits

**Found by** an independent test of the ledger's failover, backups and rebuild; ops-5, admin-1, leads-4 and leads-8 by tests of the operator's tools.

**How it showed.** After a change of the join secret, a rebuild with no backup went on without the earlier names. The nodes then deleted those rows within seconds, and a second rebuild said that it had every edit. After two changes a fresh backup didn't help (ops-5). A run that was resumed with the missing secret ignored it (admin-1).

**Cause.** Only the backup's keys and the file's were believed. Nodes took all before the ledger's oldest row for expired. Nothing remembered a gap, and the record was collected only once.

**Fix.** The keys that over a third of the memos have are believed too, as they were for certificates. Rows that no known key has signed stop a rebuild with no backup as well. The ledger calls nothing expired until its own oldest row is 30 days old. It keeps a note of the edits that a rebuild went without, which every later one repeats. A run that has a gap and a new key collects again. Without over 2f shards of volume 0 the record's end may be missing with no gap, so the rebuild says that, and drops every token (leads-4). A row says which tokens a rebuild has left, since nobody can revoke the others, and every later rebuild drops those too (leads-8).

**Test.** `edits_are_believed_under_every_join_secret_that_the_nodes_remember`, `edits_that_a_rebuild_went_on_without_stay_on_the_nodes_and_are_not_forgotten`, `a_run_that_resumes_with_another_secret_collects_the_edits_again`, `no_token_outlasts_a_rebuild_without_all_the_nodes_that_may_have_its_revocation`, `a_token_that_one_rebuild_has_dropped_does_not_come_back_in_the_next`.

**Cost.** A quiet cluster's nodes may keep expired rows for up to a month longer. A field in a row.
