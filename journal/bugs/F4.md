# F4: a new token takes over the holds of a revoked one with its name

**Open.**

**How it shows.** `ada` puts a blob, and is revoked. A new token called `ada` can `rm` it, and if that was its last hold it is deleted after the grace period.

**Cause.** A hold is kept under the token's name, and a name is free again once its token is revoked.

**A fix to try.** Refuse a name that still has holds, unless the admin says that they are to be taken over.

**Test.** `a_new_token_does_not_get_the_holds_of_a_revoked_one_with_its_name`.

**Two other things outlast their end,** and have no test. A revocation doesn't reach a gateway that can call no coordinator. And a dropped join secret still signs certificates that `verify` accepts
without `--key`, since the ledger remembers every key.
