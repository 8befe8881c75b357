# crypt-5: a blob counted as checked when it was encrypted

Wrong answer. In 0.3.0. **Found by** an independent test.

**How it showed.** A plain object was uploaded again in parts, of which a sliver rotted before the completion. `stat` said that all of it had been checked since then. A catch-up did the same to every blob that had been rewritten since its backup, with a node off (restore-7).

**Cause.** `replace_blob_row` set `checked_ms` to today whenever an encrypted copy replaced a plain one.

**Fix.** Any replacement clears it.

**Test.** `a_blob_whose_stripes_are_replaced_has_not_been_checked`.

**Cost.** A rewritten blob has no `last_checked` until a change, the scrub or `fsck` has read it.

**What is left.** Dates that 0.3.0 has stored can't be told from those of `fsck`, and stay until a later check.
