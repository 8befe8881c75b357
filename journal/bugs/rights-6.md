# rights-6: an editor who is moved keeps an old group, and lacks the new one

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** The issuer dates its ID tokens early. An editor is moved there, an admin runs `token edit --remove-group`, and the editor signs in again. The new session has a group that the issuer has taken away, and lacks the new one. Without the admin's command the move works.
With an issuer whose clock is fast, an ID token from just before that command gives the removed group back for 12 hours.

**Cause.** `outdate_proofs` (protocol/src/sign_on.rs) notes the cluster's date, which is then compared with the issuer's. A proof that seems older is ignored whole, and the session gets the stored groups.

**A fix, untried.** Let that date bar only the groups which the admin has removed, and bar them for `MOST_SKEW` longer.

**Test.** [A script](../../tests/regression/security/a-moved-person-keeps-an-old-group-and-lacks-the-new-one.py), which is expected to show it. [Another](../../tests/regression/security/an-old-id-token-of-a-fast-issuer-gives-a-group-back.py), which is expected to show it.
