# scribe-2: `undelete --since` brings back an undelete that was withdrawn

**Found by** an independent test of the clients, in random histories. **Open.**

**How it shows.** With versioning, an `undelete` puts a draft over its master by mistake, and an editor removes the new version by its ID. `undelete --since` a date before that replaces the master with the draft, and exits with 0. The key had the master at that date.

**The promise.** [undelete.md](../../docs/undelete.md#which-version-comes-back): `--since` gives the version that the key had then.

**Cause.** `Selection::rank` in `crates/protocol/src/catalog/undelete.rs` passes over a spell that an undelete has ended, unless the key's object is a later put. A version that has come back is none. The withdrawn draft's spell is then the only one left, as if the key had had no value at that date.

**Test.** [The script](../../tests/regression/versions/undelete-since-brings-back-an-undelete-that-was-withdrawn.py).
