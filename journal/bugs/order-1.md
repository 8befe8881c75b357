# order-1: after a rebuild one coordinator's clock decided what was late

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** With that an hour fast, every S3 write got 503. With it an hour slow, a held-up delete passed. The first came of [tries-4](tries-4.md)'s fix.

**Cause.** A signature's age was taken on the coordinator's clock alone.

**Fix.** The gateway takes it, on the middle one of its own clock, a coordinator's and the nodes'.

**Test.** `a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock`. `scripts/repros order-1` runs the script that first showed it.

**Cost.** A field in `Signed`.
