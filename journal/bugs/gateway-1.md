# gateway-1: one JSON body could take gigabytes

**Seen.** 100,000 bytes of a body, sent one at a time, grew a gateway by 400 MB, and there was no deadline. It is also the first of security-5's three ways.

**Cause.** Axum's extractor collects the pieces as they came, and each keeps a whole read buffer alive.

**Fix.** Every route takes its JSON through [one extractor](../../crates/gateway/src/json.rs) that copies. It answers 413 beyond 256 KiB, and 408 after 60 s.

**Test.** `json_that_comes_a_byte_at_a_time_takes_little_memory`, `a_body_is_bounded_in_time_and_length`.

**Cost.** A JSON body could have 2 MiB, and now has 256 KiB.

**An independent check** looked for a body that is still collected as it came, on either port, and found none.
