# specs-5: an upload with no length was certified as an empty blob

**Found by** an independent test against the specifications.

**How it showed.** `PUT /v1/blobs` with 1,000 bytes and no `Content-Length` got 201, for no bytes. A wrong `Content-Digest` in a trailer got 201 too.

**Cause.** To HTTP such a request has no body. Trailers were dropped unread.

**Fix.** That route answers 411 without a length or chunks, as the S3 port does. The other uploads name their content ID, and are checked against it. Any body with a trailer gets 400.

**Test.** `an_upload_with_no_length_or_with_a_trailer_is_refused`.

**Cost.** A client has to send `Content-Length: 0` with an empty blob.
