# sign-on-1: an old ID token gives back a group that was taken away

Security. **Fixed. Found by** an independent test of sign-on.

**How it shows.** An editor is taken off a show at the issuer, and an admin runs `token edit ada --remove-group show`. She trades the ID token that she has again, as AWS's tools do by themselves. She is back in the group, in all her sessions, and has a new one of 12 hours.
An old ID token also undoes a newer one, if the newer named the groups that the cluster had for her already.

**The promise.** [Promise 24](../../docs/guarantees.md#access): to take a right away is as final as to revoke it.

**Cause.** `Access::is_news` takes any proof that is as new as `Person::proved_at`. An admin's edit doesn't move that date, and nor does a proof that changes nothing.
By reading, an issuer whose clock is fast has the same effect, since a date in the future counts as the time of each trade.

**Fix.** An edit that removes a group moves the date past every proof that has been traded, and up to the present second. A newer proof that changes nothing is noted in the table of last uses, since a change of the person's entry would send the whole list of tokens to every gateway. That note is left out while the ledger is away, and a rebuild has it as of its backup. A proof keeps its own date, and one from over five minutes in the future is refused.

**Tests.** `test_no_old_proof_gives_a_group_back`, and [the script](../../tests/regression/security/an-old-id-token-gives-back-a-group-that-an-admin-has-taken-away.py).
