# vote-1: nobody could lengthen the lock of a put that had asked for governance

**Found by** an independent test of the [fix](tokens-also.md) that gives such a put its bucket's default for compliance too, which caused it.

**How it showed.** `PutObjectRetention` got 403, even for an admin.

**Cause.** The version had both modes, a request names one, and the new retention had to cover both. A lock that a rebuild had merged was stuck likewise.

**Fix.** A request changes the part that it names, and the other stays. Compliance that is set with a bypass, or that outlasts the governance, replaces both.

**Tests.** `either_part_of_a_lock_with_both_modes_can_be_lengthened`, `test_governance_can_be_lengthened_beyond_a_default_for_compliance`.

**Cost.** None.
