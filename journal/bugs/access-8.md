# access-8: an admin's dropping of other people's holds was not logged

**Found by** an independent test of access and overload.

**It takes.** Plain use.

**Trigger.** `rm --all ID` or `rm --holder ada ID`, with an admin's token.

**Seen.** Both work, and neither the coordinator's log nor the gateway's names that admin. Every other command that takes the role `admin` and changes something is logged, and this is the one that deletes masters.

**Cause.** gateway/src/holds.rs, `drop_hold`, sends `DropHolds` as an editor's edit. coordinator/src/audit.rs has no route for it.

**Fix.** The gateway logs it as it begins and as it ends, with the token's name and the request's ID. A coordinator gets it as an editor's edit, with the nodes' marks, and can't tell the request.

**Test.** `each_command_is_recorded_with_who_gave_it`. `scripts/repros access-8` runs the script that first showed it.

**Cost.** None.
