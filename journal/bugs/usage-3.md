# usage-3: uploads to other keys stop an `undelete`, which blames the keys

**Found by** an independent test of the clients and connectors. **Fixed.**

**How it showed.** Three loops of `rclone copyto` uploaded into one folder, while `undelete` brought back 800 files of another. In one run of five, 300 stayed deleted. Of each it said "it has just been changed, and was left alone", though nobody had touched it, and it exited with 1. A reader takes those keys to have newer work. The API answers `changed` likewise. Release 0.2.0 stopped too, but with 503 and exit 75.

**The promise.** [undelete.md](../../docs/undelete.md): a key that changes is left alone, and the others come back.

**Cause.** rclone sends `CreateBucket` just in case. `EditNotes::note_refusal` in `crates/coordinator/src/edit_notes.rs` notes the bucket as edited for that refusal, though its prospect is `Moot`. An `Undelete` has the bucket among what it would undo, and the command's stamp has no leeway. `undelete` in `crates/gateway/src/undelete.rs` then halves the batch down to single keys, and reports every `Overtaken` as `Changed`, whatever its reason. By reading, a refused `DeleteBucket` and a stamp of over an hour do the same.

**Fix.** While the bucket exists, its note overtakes an undelete of keys only if it has really been deleted since the stamp.

**Cost.** None: that row was read already.

**Tests.** `test_a_key_whose_edit_overtakes_the_request_holds_up_no_other`, and [the script](../../tests/regression/versions/uploads-to-other-keys-stop-an-undelete.py).
