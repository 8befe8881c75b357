# editor-9: a like retry displaced the signature that kept a first try out

**Found by** an independent test of the fixes to the order of edits, by reading, and shown by one of the clients and connectors.

**How it showed.** Two jobs with one token deleted a key, a second apart. Both were held up, and retried with their signatures. A master was saved, and the first job's first try deleted it.

**Cause.** The fix of [tools-3](tools-3.md) refused only the very signature that it had noted, and it notes one.

**Fix.** If the noted one was old when it came, so is any other old one refused that was signed no later.

**Test.** `an_old_try_is_late_whichever_like_retry_has_been_noted`. `scripts/repros editor-9` runs the script that showed it.

**Cost.** [order-2](order-2.md)'s now takes only like requests, and not the same one: a client that is over 1 s slow may get 503 for its second in one second, if somebody else has written the key in between. And there is [late-1](late-1.md).
