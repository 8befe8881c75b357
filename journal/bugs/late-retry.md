# late-retry: a retry that comes an hour later, or after a rebuild, takes effect again

**Open.** It is known from the design of [the order of edits](../order-of-edits.md).

**How it shows.** An SDK's call takes effect, and its answer is lost. Another client edits the key. A newly signed retry then undoes that edit, if it comes over an hour later or after a rebuild of the ledger. `undelete` brings the edit back.

**Cause.** The ledger keeps a call's ID for an hour, and the nodes' record of edits doesn't have it.

**No fix has been tried.** It would take the IDs in the record of edits, and keeping them for as long as any client may retry. Refusing every retry with an unknown ID would fail each call whose first try was lost on its way.

**Test.** `a_retry_that_follows_a_rebuild_does_not_take_effect_again` is expected to fail. The hour has no test.
