# ledger-1: after an empty object, boto3 and the AWS CLI took a failed upload for saved

**How it showed.** `aws s3 mv --recursive` exited with 0 and deleted ten files that were not in the bucket, after one crash of a gateway. With no fault, the
upload after an empty one hung until its read timeout.

**Cause.** An empty body is never read, so hyper sent no `100 Continue` and the 200 came in its place. botocore keeps that status line, and gives it
to its next upload on the connection.

**Fix.** A request with `Expect` and no body gets its `100 Continue` all the same ([expect.rs](../../crates/gateway/src/expect.rs)). Only closing the
connection would not do behind a load balancer, which keeps its own to the client. Any answer to a request whose body was not read, and not only
a refusal, now says `Connection: close`. Both hold for every request on every port.

**Test.** `an_empty_object_leaves_boto3_and_the_aws_cli_no_status_for_their_next_upload`, over HTTP and HTTPS, and
`whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends`.

**Cost.** A new connection after each empty object that was sent with `Expect`.

**An independent check** read every way in which an upload with `Expect` can succeed with its body unread, reran both clients over HTTP and HTTPS, and found
nothing.
