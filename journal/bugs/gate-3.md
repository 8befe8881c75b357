# gate-3: a slow client's clock made other syncs skip its objects

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** An editor who was five minutes slow replaced a file with one of the same size, and a mirror never got it. That came of the first fix of [keys-5](keys-5.md) and [keys-13](keys-13.md).

**Cause.** An object was dated by its signature, however old.

**Fix.** Only as far as its size can explain. [keys-13](keys-13.md) has had another fix since.

**Test.** `test_a_put_is_dated_by_its_signature_only_if_a_proxy_may_have_buffered_it`. [The script](../patches/gate-3.patch) now has the editor upload with the draft's token, which [gate-11](gate-11.md) may refuse, and with one of his own. The mirrors must have what he was told.

**Cost.** What keys-5 says of large puts.
