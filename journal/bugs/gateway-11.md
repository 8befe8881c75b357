# gateway-11: answers that lay unread were outside `--memory`

**Seen.** 600 connections that asked for a listing of long keys, and didn't read it, took 2 GB where 660 MB were allowed. It is also the last of security-5's three ways.

**Cause.** A page had 1,000 keys however long, which is up to 6 MB of XML, and no pool counted it. Nor did any count a page of a fixity report, the list of buckets,
`status`, or a large blob's certificate or health.

**Fix.** A page of a listing or a report ends once its keys take 128 KiB, so it fits in its connection's allowance and never waits. Any other answer of over 640 KiB,
on either port, [holds memory](../../crates/s3/src/answers.rs) until it has been sent. At most 32 wait for that, and the rest get 503.
A list of over 1,000 parts is charged while it is held, and the readers of a blob share its list of stripes.

**Test.** `test_a_page_of_long_keys_fits_in_a_connections_memory_and_the_pages_leave_none_out`, `large_answers_keep_their_memory_until_they_are_sent_and_few_wait_for_it`,
`only_as_many_long_lists_of_parts_are_held_as_there_is_memory_for`.

**Cost.** Keys of over 131 bytes take more pages. Large answers have a quarter of what slivers for slow nodes had. An answer is made before it is counted, so
an edit whose answer is that large can take effect and still get 503, as any edit can.

**An independent check** saw the page's test fail on the old build, and the large answers' test fail with the charge taken out. On a real gateway with `--memory 32MB`, of twelve unread answers
of 1.2 MB one was sent and the rest waited. It left the 503 after an edit: no 503 promises that nothing was done, and the alternative is memory without a bound.
