# usage-3: uploads to other keys stop an `undelete`, which blames the keys

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** Three loops of `rclone copyto` uploaded into one folder, while `undelete` brought back 800 files of another. In one run of five, 300 stayed deleted. Of each it said "it has just been changed, and was left alone", though nobody had touched it, and it exited with 1. A reader takes those keys to have newer work. The API answers `changed` likewise. Release 0.2.0 stopped too, but with 503 and exit 75.

**The promise.** [undelete.md](../../docs/undelete.md): a key that changes is left alone, and the others come back.

**Cause.** rclone sends `CreateBucket` just in case. `EditNotes::note_refusal` in `crates/coordinator/src/edit_notes.rs` notes the bucket as edited for that refusal, though its prospect is `Moot`. An `Undelete` has the bucket among what it would undo, and the command's stamp has no leeway. `undelete` in `crates/gateway/src/undelete.rs` then halves the batch down to single keys, and reports every `Overtaken` as `Changed`, whatever its reason. By reading, a refused `DeleteBucket` and a stamp of over an hour do the same.

**Suggested fix.** Let only a bucket's real deletion or creation overtake an undelete of keys. Answer `changed` only if the key has changed, and otherwise 503.

**Test.** [The script](../../tests/regression/versions/uploads-to-other-keys-stop-an-undelete.py).
