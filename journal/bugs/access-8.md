# access-8: an admin's dropping of other people's holds is not logged (open)

**Found by** an independent test of access and overload.

**It takes.** Plain use.

**Trigger.** `rm --all ID` or `rm --holder ada ID`, with an admin's token.

**Seen.** Both work, and neither the coordinator's log nor the gateway's names that admin. Every other command that takes the role `admin` and changes something is logged, and this is the one that deletes masters.

**Cause.** gateway/src/holds.rs, `drop_hold`, sends `DropHolds` as an editor's edit. coordinator/src/audit.rs has no route for it.

**Why it is open.** No fix has been tried yet. Suggested, from reading: send it as an `OnBehalf` when the holder isn't the caller, and log it.

**Test.** `scripts/repros access-8` runs [its script](../../repros/access/an-admins-dropping-of-others-holds-is-not-logged.py), which is expected to show the bug.
