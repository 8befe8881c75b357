# late-retry: a retry that comes an hour later, or after a rebuild, takes effect again

**Fixed, for a week.** It was known from the design of [the order of edits](../order-of-edits.md).

**How it shows.** An SDK's call takes effect, and its answer is lost. Another client edits the key. A newly signed retry then undoes that edit, if it comes over an hour later or after a rebuild of the ledger. `undelete` brings the edit back.

**Cause.** The ledger keeps a call's ID for an hour, and the nodes' record of edits doesn't have it.

**Fix.** An SDK's call that takes effect adds the outcome `Called`, with 16 bytes of its ID's hash. The ledger keeps those in a table of their own for a week, and a rebuild replays them.
A retry that has no note, but is in that table, is treated as any late try: it gets an answer if that is still true of the key, and otherwise 503. So it is refused only where it would have undone an edit.

| design | why not |
| --- | --- |
| refuse every retry with an unknown ID | it fails each call whose first try was lost on its way |
| keep the call's whole note for a week | it has the outcome, which is about 20 times the size, and a rebuild would need it in the record. A forked process with the same IDs would be given that outcome for a week ([keys-1](keys-1.md)) |
| the ID in the call's event, with an index | an index of hashes over 400 days of events, for every write to update |

None of those was built.

**Cost.** 18 bytes of the record and one row for each write by an SDK that numbers its tries. A forked process that reuses an ID gets 503 if its own first try fails too, and the key has changed.

A client that doesn't number its tries, as AWS's CRT may not, was left out at first. Now each of its tries is looked up, and recorded: `nor_does_the_retry_of_a_client_that_numbers_no_tries`.

**Left.** A retry after over a week.

**Tests.** `a_retry_that_comes_after_its_calls_outcome_is_forgotten_does_not_take_effect_again`, and `nothing_from_before_a_rebuild_replaces_a_later_master`. `known_bug_nor_does_a_retry_that_comes_after_a_week` is expected to fail.
