# ops-7: a gateway kept an empty cluster's view, and called every token wrong

**Found by** an independent test of the operator's tools.

**Seen.** After the real ledger was back it answered 401, with `/readyz` at 200, until it was restarted.

**Cause.** Views were compared by their commit numbers alone.

**Fix.** A gateway drops a cluster that has had no committee for any other. Once it has known a committee it names its cluster in the body of every call, and another cluster's coordinator refuses them all.

**Test.** `all_goes_on_without_a_restart_when_the_ledger_is_back_in_place_of_an_empty_one`.

**Cost.** 16 bytes a call. Until there is a committee a gateway asks for the view ten times a second. One that is to serve a cluster founded anew must be restarted.
