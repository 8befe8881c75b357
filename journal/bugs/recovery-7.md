# recovery-7: certificates didn't verify after a rebuild

**Seen.** Without a backup, one from before a change of the secret got `not this cluster's key`. A new one for a blob that was found on too few shards got `stripes lack a quorum`, for ever.

**Cause.** The keys came from the backup and the current secret alone. A stripe's count of shards was what the rebuild found, and included shards that had only the primary.

**Fix.** Nodes keep the keys in their [memo](recovery-2.md). The count is of shards that have all their slivers, and weak stripes are [repaired](check-7.md). For one that is still weak a
coordinator signs the present epoch and its number of ready shards (rule 3), or answers 503 while those are too few.

**Test.** `a_certificate_from_before_the_secret_was_changed_verifies_after_a_rebuild_without_a_backup`, `the_keys_that_have_signed_certificates_need_no_backup`, `nothing_is_deleted_because_a_node_was_away`.
The judge and the simulator no longer excuse a rebuilt ledger's certificates.

**Cost.** The memo. A 503 in place of a certificate that wouldn't verify.

**An independent check** found that only slices which have reported ready in the present epoch are counted, and, by reading, that the test fails without the new signing: its blob is found on 850 shards.
