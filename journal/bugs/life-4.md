# life-4: at 80% full, uploads in parts that had begun were cut off

**Found by** an independent test of a blob's life, and as [s3-10](s3-10.md) by one of S3.

**How it showed.** The last part of an upload got 503 with the cause `full`, at every retry. `put` and the AWS CLI send every large file in parts.

**Cause.** Each part was checked as a new upload.

**Fix.** An upload that has a part goes on until the fleet is 90% full. Without some mark it could go on without end.

**Test.** `near_the_mark_no_healthy_node_may_leave_and_past_it_begun_uploads_go_on`.

**Cost.** Such uploads can use half of the room that is kept for repair. A gateway that is overloaded still takes each part for a new transfer, which a retry settles.
