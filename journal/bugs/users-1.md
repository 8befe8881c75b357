# users-1: the token for Prometheus reads every master

**Fixed. Found by** an independent trial of the manual.

**How it shows.** `deploy/prometheus.yml` asked for a `read` token with no scope and no expiry. With a scope `/v1/targets` gave 403, and an operator's token can retire nodes.

**Fix.** The role `monitor` has only the right to observe. Warnings name objects, so its `status` is the one that a scoped token gets. It is shown no event.
An earlier program that met the role couldn't read any token, so both the gateway and the ledger refuse it below version 13.

Letting a scoped token list the targets would have needed no new version. But every vendor's token would then learn every machine's address, and Prometheus would still own a bucket.

**Tests.** `every_route_and_operation_takes_its_role_and_scope`, `a_scoped_token_is_told_that_blobs_are_lost_but_not_which`, and the stored clusters, for the refusal before the finish.
