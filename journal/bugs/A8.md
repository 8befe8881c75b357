# A8: a lost blob passes for saved

**Open.** It takes a loss beyond f.

**How it shows.** `status` names a blob as lost, and `HEAD`, its certificate, listings, holds and `restore` all succeed. So a tool that syncs by them skips a file that it could have saved.
`put` asks the nodes, and sends it again.

**Cause.** Those answers come from the ledger alone.

**A fix to try.** Have `HEAD` and the certificate ask the nodes when a volume is in doubt, as an S3 copy does, and answer 503. A hold must still succeed, since it saves a blob whose nodes are only away.

**Test.** `a_blob_that_status_names_as_lost_does_not_pass_for_saved`. It tries both kinds of `HEAD` and the certificate, and no listing.
