# gate-3: one stalled request keeps another token's XML out

**Found by** an independent test of the gateway's admission. **Open.** It is what is left of [D7](D7.md).

**How it shows.** With `--memory 384MB`, one token's batch deletion of 780 long keys stalls after its head. Another token's deletion of 1,000 gets 503 after 20 s, each time. If the stalled one is larger, the other is served after 6 s.

**Promise.** `docs/overload.md`: another token gets that memory after 5 s of standstill, from a token that holds more.

**Cause.** `is_hoarded_by` in `client/src/pool.rs` recalls only from a token that holds over half of the pool, or more than the waiter would. A request for over half of the pool is blocked by less than either. XML is charged six times, from a thirty-second of the memory, so by the code a completion of 2 MB meets this below about 850 MB.

**Script.** `tests/regression/overload/one-stalled-request-keeps-another-tokens-xml-out.py`
