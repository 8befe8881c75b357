# whole-mirror-1: a mirror gives back a right that the second site has taken away

Security. **Fixed. Found by** an independent test of [the whole mirror](../whole-mirror.md).

**How it shows.** The second site's admin lets a mirrored token only read. The first site's later takes one of its scopes away. After the next `mirror s3://` it can delete at the second site again, and nothing is said.

**The promise.** [A right that either site takes away stays away](../../docs/moving.md#the-whole-cluster).

**Cause.** Each site has given the token a new revision, and neither is revoked. `Access::is_news_from_mirror` refuses that for a group, but not for a token.

**Fix.** The second site's grant stays if it has nothing that the first's lacks, or rests on a person's later proof. Otherwise the token loses all its rights there. Either way the mirror names it.
What both have left could be kept, but scopes, groups, networks and limits have no simple intersection.

**Tests.** `a_token_that_both_sites_have_edited_keeps_nothing_that_either_took`, and [the script](../../tests/regression/mirror/a-mirror-gives-back-a-right-that-the-second-site-has-taken-away.py).
