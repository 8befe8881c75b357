# cli-14: `token revoke` said "revoked" when a proxy had only redirected it

**Found by** an independent test of the command line.

**Seen.** Exit 0, and the token went on working.

**Cause.** Redirects were followed, and any 2xx was taken for done.

**Fix.** Every request has a random `Shardtide-Echo`, which a gateway repeats, and an answer with another is a cache's. An earlier gateway repeats none, so such an answer counts only if it has a gateway's form.
No redirect is followed, and every body is parsed as what its request should give. The console does the same, and insists on the echo.

**Test.** `no_proxy_or_cache_can_say_done_or_not_found`.

**Cost.** One header. A proxy in front of the console must pass it on, both ways.
