# courier-9: a large answer is cut while it is being read

**Found by** an independent test of the clients. **Fixed.**

**How it showed.** On a gateway with 384 MB, one token reads nine answers of 1 MB to batch deletions, each at 40 KB/s. Another token sends such a deletion, and one of the nine ends short of its `Content-Length`. The client can tell, so this is minor.

**The promise.** [overload.md](../../docs/overload.md#sharing-among-tokens): memory is taken from an "unread answer", after 5 s of standstill.

**Cause.** `LargeAnswer::is_recalled` in `crates/s3/src/answers.rs` asked only whether the pool's queue had moved. An answer kept all its memory until its last byte, so a slow reader looked like one that had stopped.

**Fix.** A large answer is kept in pieces of 64 KB, and gives back each one's memory when the connection has taken it. It is cut only if it has itself stood still for 5 s. To spare slow readers and keep their memory would have kept the other token out, as in [D7](D7.md).

XML and signed chunks that arrive slowly still give way, with a 503 and before they have any effect. They can give nothing back until they are whole.

**Cost.** One more copy of each answer over 640 KB. Another token may wait for a slow reader, and gets 503 if too little has come free in 20 s.

**What is left.** The gateway sees a reader only when its socket takes more, which it does in steps of 128 KB or more. So one that reads less than a step in 5 s still seems to stand still.

**Test.** `only_an_answer_that_lies_unread_is_cut_for_another_token`, and [the script](../../tests/regression/overload/an-answer-is-cut-while-it-is-being-read.py). Its deletions now have keys of their own and are all answered before any is read, since on a busy machine they overtook each other. An answer was then cut in two runs of two without the fix, and in neither of two with it.
