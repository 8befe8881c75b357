# public-12: a rule for `1,000` days removed versions after one

**Found by** reading what the code assumes of `s3s`.

**How it showed.** `s3cmd setlifecycle` sends a file as it is. With `<NoncurrentDays>1,000</NoncurrentDays>` it said "Lifecycle Policy updated", and a day later the old master was gone. `3 650` and `3.5` were taken for 3.

**Cause.** `s3s` 0.14 reads integers with `atoi`, which stops at the first character that is no digit, and succeeds. Our own check of the XML knew which elements have children, but not what the others hold.

**Fix.** Every request's document is [read by a schema](../request-xml.md), in which each leaf has a type. The 16 numbers, 2 booleans and 3 dates are read whole or refused, by name. The four numbers that `s3s` reads from headers are checked likewise, also where a link or a form stands for the header.
An empty `x-amz-bucket-object-lock-enabled` made a bucket with no lock, and is refused too.

Already strict, by reading: numbers in a query, in a range and in a form's policy, other booleans and dates in headers, and the HTTP API's JSON.

**Tests.** `every_number_boolean_and_date_is_read_whole` tries each such leaf of the schema. `test_no_number_is_read_in_part` and `test_a_completion_takes_either_root_and_only_whole_numbers` go through a gateway.

**Left.** A rule or a default retention that was misread earlier is stored as it was read. Only its owner can tell, so the upgrade to version 14 [asks](suspect-10.md).
