# cli-16: `stat` and `fixity` showed a lost blob as any other

**Found by** a review of the reports, and an independent test of the clients (tools-9).

**How it showed.** Both gave the date on which it had last been found sound, and nothing else.

**Cause.** They asked only the ledger.

**Fix.** They ask the nodes as a listing does. `stat` says `LOST`, or that it can't tell. The report has `LOST` in the place of `last_checked`, and JSON has `lost`. Like `ls`, `fixity` still exits with 0. `stat` [no longer does](cli-18.md).

**Test.** `a_blob_that_status_names_as_lost_does_not_pass_for_saved`.

**Cost.** A field in `Fixity`. Beyond f a report takes a round to the nodes for each page, and gets 503 if too few answer.
