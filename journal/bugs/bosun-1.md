# bosun-1: the steps for two lost machines delete the ledger's last copy, if it is set aside

Lost. **Found by** an independent test of the fix that caused it.

**How it shows.** One ledger machine is lost. The primary's reads of WAL then hang, so its standby moves its copy to `postgres.replaced` and begins a new one, and the primary is lost too. That copy has every commit.
The operator follows "If two are lost", where there is no `standby.signal` to remove. The three start an empty ledger, and the survivor deletes the old one. Requests get 503 until a restore and a rebuild.

**The promise.** The [steps for two lost machines](../../docs/ledger.md#ledger-machines) work as written, and a standby keeps its copy until a new one is whole.

**Cause.** Only Patroni's loop puts the old copy back, and with two machines lost it has no etcd. `Contents::of` (machine/ledger/founding.rs) looks only at `postgres`, so all three count as empty, and the first in `hosts` runs `initdb`.
If that is the survivor, `handle_starting_instance` (deploy/patroni/shardtide_copies.py) takes the empty database for a whole new copy, and discards the old one. 0.3.0 starts an empty ledger too, but leaves the old copy.

**Fix.** A copy that is set aside counts as a standby's, so no ledger is founded beside it. It is put back before Patroni starts. The operator then removes its `standby.signal`, as the log and the manual say, and the script now does that too. `no_ledger_is_founded_beside_a_copy_that_is_set_aside` covers the first half in CI.

**Test.** [A script](../../tests/regression/deploying/the-steps-for-two-lost-machines-delete-the-last-copy-of-the-ledger.py). Its control loses the primary before any copy begins.
