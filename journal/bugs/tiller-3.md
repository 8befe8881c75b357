# tiller-3: `put --mhl` refuses a sound card whose first list has only C4 hashes

**Found by** an independent test of the fix that caused it, with `ascmhl create -h c4` and then `-h md5`. 0.3.0 saves the card.

**How it shows.** The newest list has every file's MD5. `put` says that a file of the first list "has no xxHash of 64 or 128 bits, MD5 or SHA-1", and saves nothing. No later generation can mend that.

**The promise.** `--mhl` checks a delivery against its list, and saves the files that match.

**Cause.** Earlier generations are now read too, and `parse` in [xml.rs](../../crates/shardtide/src/transfer/hash_list/xml.rs) demands a known hash of each entry of each.

**Fix.** A file needs a known hash only in some generation of its history.

**Tests.** `a_file_needs_a_known_hash_in_some_generation`, and [the script](../../tests/regression/commands/put-refuses-a-sound-card-whose-first-list-has-only-c4-hashes.py), in 2 s.

**Seen once beside it,** with `ascmhl` 1.2: a day is sealed, then its card gets a history of its own, and then `create -dr` records a rename in that. `put` calls the old name missing, since the day's first list has it and the rename is the card's.
