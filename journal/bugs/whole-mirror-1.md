# whole-mirror-1: a mirror gives back a right that the second site has taken away

Security. **Open. Found by** an independent test of [the whole mirror](../whole-mirror.md).

**How it shows.** The second site's admin lets a mirrored token only read. The first site's later takes one of its scopes away. After the next `mirror s3://` it can delete at the second site again, and nothing is said.

**The promise.** [A right that either site takes away stays away](../../docs/moving.md#the-whole-cluster).

**Cause.** Each site has given the token a new revision, and neither is revoked. `Access::is_news_from_mirror` refuses that for a group, but not for a token.

**Test.** [The script](../../tests/regression/mirror/a-mirror-gives-back-a-right-that-the-second-site-has-taken-away.py).
