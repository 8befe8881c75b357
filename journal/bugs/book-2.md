# book-2: a gateway whose clock is an hour out refuses a retry with 403

**Found by** an independent check of the promises. **Not a bug.**

**How it shows.** A put takes effect, and its answer is lost. The retry comes to a gateway whose clock is an hour fast, and gets 403 `RequestTimeTooSkewed`, which boto3 doesn't retry.

**Why it is left out.** The [guarantees](../../docs/guarantees.md#the-terms) say: "Clocks need agree only for S3's signatures", and "After any other answer the blob may or may not exist". Such a gateway fails `/readyz`, so that a load balancer takes it out. It is also the answer on which several SDKs adopt the server's date and try again.
