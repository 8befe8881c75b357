# keeper-5: nodes of a2d5058f were not refused, and a rebuild then took rotten copies

**Found by** an independent test of the operator's tools.

**How it showed.** A rebuild against nodes of a2d5058f exited with 0, and blobs answered 503 as in [manual-5](manual-5.md).

**Cause.** That fix asks nodes to read what they list, by a new field, and didn't raise the wire's version. The older nodes passed over the field.

**Fix.** The wire's version is 8.

**Test.** `versions_6_and_7_are_refused_at_either_end`.

**Cost.** A cluster of any earlier commit must be stopped as a whole to upgrade, as the CHANGELOG already said.
