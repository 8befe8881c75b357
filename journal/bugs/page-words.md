# page-words: the page waited for ever, and showed only a number

**Found by** the browser tests of what had not been tried.

**Seen.** Behind nginx, with its default limit of 1 MB for a body, an upload was tried without end, since "no gateway has answered (413)". The upload of a lost file waited with only a 503 to show.

**Cause.** Every answer of a proxy counted as passing, and the refusal of a `HEAD` has no body.

**Fix.** A proxy's 413 is final, and both have words. The manual tells operators about the limit.

**Test.** `a_file_that_is_too_large_for_a_proxy_is_said_not_to_be_saved`, `a_lost_file_is_named_and_never_passes_for_saved_or_absent`.

**Cost.** None.
