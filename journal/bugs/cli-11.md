# cli-11: a 404 that was about no blob made `get` exit with 3

**Found by** an independent test of the command line.

**Seen.** With the console's address as the endpoint, or a proxy that had lost its route, a certified blob was "not found".

**Cause.** Any 404 was taken for the blob's.

**Fix.** Only a gateway's own is ([cli-14](cli-14.md)), and not its "no such request". After a proxy's the next endpoint is tried.

**Test.** `no_proxy_or_cache_can_say_done_or_not_found`.

**Cost.** None.
