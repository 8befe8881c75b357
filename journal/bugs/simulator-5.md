# simulator-5: an upload was refused when its duplicate was deleted and revived

**Seen.** Just after a switch, an upload of a blob that the cluster already had got 503, "the blob was certified only this moment", with no fault.
It was seed 151 of the simulator's `busy-ledger` case, and now and then it failed `successors_die_and_freeze_and_return_in_the_next_change`.

**Cause.** `Client::examine` found the duplicate the way a reader does. That takes a second call to tell a deleted blob from one that never was, and
gives up if the blob has come back between the two.

**Fix.** `examine` doesn't need to know why the blob is absent, so it makes the first call alone. Whatever takes its place is newly certified.

**Test.** `an_upload_is_not_refused_because_its_duplicate_went_and_came_back` deals the race through a proxy. The seed would show nothing after the next change to the code.

**Cost.** Nothing.

**An independent check** read both callers of `examine`, an upload and a copy, for a blob that goes or returns at each step, and found nothing.
