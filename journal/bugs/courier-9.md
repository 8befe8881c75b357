# courier-9: a large answer is cut while it is being read

**Found by** an independent test of the clients. **Open.**

**How it shows.** On a gateway with 384 MB, one token reads nine answers of 1 MB to batch deletions, each at 40 KB/s. Another token sends such a deletion, and one of the nine ends short of its `Content-Length`. The client can tell, so this is minor.

**The promise.** [overload.md](../../docs/overload.md#sharing-among-tokens): memory is taken from an "unread answer", after 5 s of standstill.

**Cause.** `LargeAnswer::is_recalled` in `crates/s3/src/answers.rs` asks only whether the pool's queue has moved. An answer keeps all its memory until its last byte, so a slow reader looks like one that has stopped.

**Test.** [The script](../../tests/regression/overload/an-answer-is-cut-while-it-is-being-read.py).
