# upgrading-2: nothing refused a process of d0dc5ecb

**Found by** an independent test of upgrading.

**How it showed.** A ledger was rebuilt by the new program while the nodes still ran the old. They deleted the fragments that the rebuild had promised to keep, so the disks that turned up later brought nothing back.
And a new gateway on an old coordinator took every part of an S3 upload, and then refused its completion with 400.

**Cause.** The fixes since d0dc5ecb added fields and calls that promises rest on, and left the wire's version at 6. Only the changelog said to stop the cluster as a whole.

**Fix.** The version is 7. CONTRIBUTING.md says to raise it for such a field.

**Test.** `versions_6_and_7_are_refused_at_either_end`. The two scripts that showed it can no longer make their mixed cluster.

**Cost.** None, since the cluster had to be stopped as a whole already.
