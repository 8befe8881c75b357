# streamed-put: ffmpeg's `-method PUT` exited with 0, and nothing was saved

**Found by** reading what users of other stores report.

**Cause.** ffmpeg sends chunks, and hangs up after the last without reading the answer. The server then dropped the handler.

**Fix.** The last chunk shows that the body is whole. So a chunked `PUT /v1/blobs` runs in a task of its own, which outlives its connection. A body that is cut short still fails.
No other upload does so: one that gives a name shouldn't land after its client has given up.

**Test.** `a_stream_is_saved_though_its_sender_hangs_up_after_the_last_chunk`.

**Left.** ffmpeg exits with 0 whatever the answer is, so a refusal is seen only in the gateway's log. Nor does it learn the blob's ID. To be sure, pipe it into `curl -f -T -`.
