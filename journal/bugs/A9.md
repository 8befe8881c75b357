# A9: a slow upload is certified though its beginning was lost

**Open.** It takes a loss beyond f, during the upload, that the margin doesn't show.

**How it shows.** The holders of an upload's first stripe come back with disks from just before it. The rest arrives, the editor gets a certificate, and the blob can't be read.

**Cause.** The gateway asks the nodes about the earlier stripes only if its view's margin is negative. A disk that is only a little old passes for current, and readiness covers only the stripes of earlier epochs.

**A fix to try.** Ask about the earlier stripes whenever one of their holders has restarted since it acknowledged them. Asking always would cost every large upload an audit.

**Test.** `an_upload_whose_beginning_is_lost_is_not_certified_though_the_margin_is_whole`. Whether an old disk is noticed depends on timing, so it takes the stripe out of running nodes' stores.
A fix that goes by restarts needs it to restart them too.
