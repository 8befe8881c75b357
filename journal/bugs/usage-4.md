# usage-4: `undelete --since` beyond the grace period brings back another value

**Found by** an independent test of the clients and connectors. **Fixed.**

**How it showed.** In a versioned bucket a faulty job overwrote a master, and did so again after the grace period. `undelete --since` a date before both replaced the key's object with the job's first output, said "Brought back 1 object" and exited with 0. The master was still a version of the key. Nothing said that the date was out of reach. By reading, a key whose only edit is that old gets no line at all, so a partial recovery looks whole.

**The promise.** [undelete.md](../../docs/undelete.md#which-version-comes-back): `--since` brings back the value that the key had then.

**Cause.** `hidden` in `crates/ledger/src/hidden_list.rs` leaves out the spells that ended before the grace period. `Selection::rank` in `crates/protocol/src/catalog/undelete.rs` finds none from before the date, and takes the key to have had no value. `Filter::plan` in `crates/shardtide/src/undelete.rs` never compares the date with the grace.

**Fix.** A page of hidden versions says how far back the grace reaches, with its pauses, if the bucket is older. The command refuses an earlier `--since`. [echo-2](echo-2.md) extends that to a grace that has been made longer.

**Cost.** A field in `HiddenPage`, and that refusal.

**Tests.** `a_version_keeps_no_blob_and_goes_with_its_grace`, and [the script](../../tests/regression/versions/undelete-since-beyond-the-grace-brings-back-another-value.py).
