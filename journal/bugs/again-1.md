# again-1: an older upload completes over a put that was excused (open)

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** A key has the master, and an upload of a draft to it begins. A second machine with the same token, whose clock is two minutes slow, puts the master again and gets 200. The draft's completion then gets 200 too, and replaces it.

**The promise.** docs/s3.md: "A completion gets 400 if its key has other bytes from an upload that began later".

**Cause.** `CommitBlob::answer_late` (`coordinator/src/edits.rs`) answers with the object that is there, and leaves its `began_in` as it was. `late_tries::written` doesn't count that among what the put would have given the key.

**Suggested fix.** Raise the object's `began_in` to the excused put's, or answer 503 while the key has an unfinished upload that began after its object.

**Test.** [an-older-upload-completes-over-a-put-that-was-excused.py](../../tests/regression/retries/an-older-upload-completes-over-a-put-that-was-excused.py).
