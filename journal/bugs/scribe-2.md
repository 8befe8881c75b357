# scribe-2: `undelete --since` brings back an undelete that was withdrawn

**Found by** an independent test of the clients, in random histories. **Fixed.**

**How it shows.** With versioning, an `undelete` puts a draft over its master by mistake, and an editor removes the new version by its ID. `undelete --since` a date before that replaces the master with the draft, and exits with 0. The key had the master at that date.

**The promise.** [undelete.md](../../docs/undelete.md#which-version-comes-back): `--since` gives the version that the key had then.

**Cause.** `Selection::rank` in `crates/protocol/src/catalog/undelete.rs` passes over a spell that an undelete has ended, unless the key's object is a later put. A version that has come back is none. The withdrawn draft's spell is then the only one left, as if the key had had no value at that date.

**Fix.** The value that a key had at the date is always the one to choose, whatever ended it. Whether the key is left alone as an undelete's work is decided afterwards, by that undelete's mark alone.
The same condition also passed over that value if a later, unrelated undelete had made the key's object. The model of the random histories had copied the condition, and has lost it too.

**Cost.** A run whose date lies between a mistake and its undelete prints `keep` for the key, where it printed nothing.

**Tests.** `a_date_before_an_undelete_gives_what_that_displaced`, and [the script](../../tests/regression/versions/undelete-since-brings-back-an-undelete-that-was-withdrawn.py).
