# issuer-groups: the first site's issuer granted the second site's own groups

**Fixed for an issuer that arrives from version 14. Found by** a reading of [the whole mirror](../whole-mirror.md).

**How it showed.** The second site has a group of its own. Whoever can name groups at the first site's issuer signs in at the second, and is in it.

**Cause.** A mirrored issuer could name any group that the cluster had.

**Fix.** It comes with the revisions of the first site's groups, and names no others. A person keeps a group that they are in, so one that has just been cut back loses no members. The way back leaves the first site's issuer unlimited.

**Left.** An issuer that 0.3.0 mirrored can't be told from the original, so it stays unlimited until the first site replaces it. To limit both would shut people out of each group that the first site makes after a run the other way.

**Test.** `the_first_sites_issuer_names_only_the_first_sites_groups`.
