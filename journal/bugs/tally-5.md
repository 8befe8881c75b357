# tally-5: an `undelete` that a proxy repeats says that it left the key alone

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** A proxy sends the command's request twice, and passes on the second answer. `undelete` prints "Brought back 0 objects" and "it has just been changed, and was left alone", and exits with 1.
In truth it has replaced the key's object, and nobody else has touched it. Nothing is lost.

**The promise.** undelete.md keeps that answer for a key that changes after its line was printed. [record-6](record-6.md) was the same for a conditional put.

**Cause.** By reading, the command sends no call's ID (`shardtide/src/undelete.rs`), so the second copy passes for another request, which the first has overtaken.

**Fix.** Every edit of a command, of the console and of the editors' page has an ID. The ledger gives [a copy of such a request](../one-call-for-a-file.md) the first answer.

**Test.** `test_a_proxys_copy_of_a_command_gets_the_first_answer` in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [an-undelete-that-a-proxy-repeats-says-that-it-left-the-key-alone.py](../../tests/regression/retries/an-undelete-that-a-proxy-repeats-says-that-it-left-the-key-alone.py).
