# merge-4: a stale copy's completion undoes a confirmed abort

Found by an independent test of the rebuild's fixes. Release 0.2.0 has it too.

**How it shows.** The completion of an upload in parts is on its way when the ledger's machine freezes. Its client gives up, and a spare confirms the abort. The old machine wakes and commits the completion. After the rebuild the aborted draft has replaced the key's master, against rule 9.

**Cause.** `AbortMultipart` is `Unrecorded`, so the completion has no row to [give way](../two-ledgers.md) to, as in [merge-2](merge-2.md).

**Fix.** An abort records its key as unchanged, and S3 answers once that is attested.

**Cost.** S3's abort takes two synced rounds to the nodes. While they can confirm no edit it takes effect, but gets 503.

A key with no value got no row at first, so the aborted draft could appear there. Now [every such answer is recorded](merge-3.md).

**Test.** [The script](../../tests/regression/rebuild/a-completion-that-froze-with-the-old-ledger-undoes-its-abort.py). The freeze must catch a completion's last call, so it tries up to four times.
