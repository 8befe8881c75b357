# r3-restore-2: after a rebuild, a token with a scope can't restore the blob that it has dropped

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** A scoped token drops its hold by mistake, and the ledger then catches up or is scanned. Within the grace period, `restore` says that the blob is outside the token's scope, against promise 19. An admin can restore it, under the admin's own hold.

**Cause.** The right to restore is a note in `idempotency_keys`. No row or snapshot has it, and a rebuild empties that table. See also [rights-9](rights-9.md).

**A fix, untried.** Go by the dropped row in `hold_charges`, which is replayed.

**Test.** [A script](../../tests/regression/rebuild/after-a-rebuild-a-scoped-token-cannot-restore-its-blob.py), which is expected to show it.
