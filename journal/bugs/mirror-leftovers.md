# mirror-leftovers: with versioning at the copy, the mirror still undoes some edits

**Open.** `BothSites` found it, with `MIRROR_SEED=2 MIRROR_HISTORIES=340`. The 40 histories of each kind that CI draws pass.

| versioning | histories that the model rejects, of 340 |
| --- | --- |
| at neither site | 0 |
| at the copy | 7 |
| at both | 4 |

**How it shows.** The shortest: a mirrored file is deleted and undeleted at the first site, and an editor then deletes it at the second. The next run brings it back there, and exits with 0.
Most of the others also have a deletion, or a removal of a version, at one site, and the same bytes again or a deletion at the other. In one the way back restored metadata that the first site had removed.

**Cause.** Not traced, and the model may be too strict in some. In the shortest, the undeleted object has a new ID, so its copy's deletion seems to be that of another version. A run in between gives the copy the new ID.

**A hang that the same histories found is fixed.** Two runs with `--delete` never ended. The verdict asked for a plan without a delete marker that had come from the copy, and the planner leaves out only objects. A verdict that refuses nothing new now ends its key with an error. To leave the marker out would be better, and was not tried. No test in CI reaches that case.

**Test.** [A script](../../tests/regression/mirror/a-file-that-was-undeleted-at-the-first-site-undoes-a-deletion-at-the-second.py) has the shortest.
