# cli-15: the answer to a head that couldn't be parsed had no request ID and no body

**Found by** an independent test of the command line.

**Seen.** A head of over 32 KiB got a bare 431, and a malformed one a bare 400.

**Cause.** hyper writes these itself, and has no hook there.

**Fix.** What hyper writes while no answer of ours is unfinished [is replaced](../../crates/gateway/src/expect.rs) by an error of the port's own kind, with an ID. If such a head is pipelined behind an answer that is still being sent, it may get hyper's as before.

**Test.** `only_the_answer_to_a_head_that_cannot_be_parsed_is_rewritten`.

**Cost.** None.
