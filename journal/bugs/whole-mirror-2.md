# whole-mirror-2: a mirrored token gets what the second site's own group allows

Security. **Fixed. Found by** an independent test of [the whole mirror](../whole-mirror.md).

**How it shows.** Each site has a group `staff`, which at the first may only read. Its members write at the second. If the second later makes a group `admins`, members of the first site's `admins` can make an admin's token there.

**The promise.** [What would run the copy, or has the name of one of its own, is left out](../../docs/moving.md#the-whole-cluster).

**Cause.** The group is left out, but its members are taken, and name it.

**Fix.** A token comes with its groups' revisions, and joins only groups that have those. Members of a group that runs the first site are not sent.

**Tests.** `no_token_joins_a_group_that_the_second_site_has_or_may_make`, and [the script](../../tests/regression/mirror/a-mirrored-token-gets-what-the-second-sites-own-group-allows.py).
