# clients-3: behind nginx, a gateway that died in a long completion gave a clean 200

**Found by** an independent test of the clients.

**Seen.** AWS's CRT client reported an object as saved, and its key was 404.

**Cause.** nginx speaks HTTP/1.0 to the gateway, where a body of unknown length ends with its connection. So a crash looked like the end.

**Fix.** As for [s3-1](s3-1.md): an early answer has a `Content-Length`, which only success fills.

**Test.** `a_completion_that_fails_after_its_early_200_ends_short_of_its_length`.

**Cost.** As for s3-1.
