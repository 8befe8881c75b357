# vote-7: while nodes are silent, one slow machine revives an expired link or token

**Found by** an independent test of the vote on the date. It is open.

**How it showed.** A machine with the gateway, the coordinator and one of ten nodes was ten minutes slow. The gateway started while the other nodes were paused. An expired link and an expired token each sent a delete, and both got 204 once the nodes went on.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock).

**Cause.** `check_compared` in `crates/client/src/time/date.rs` passes if any machine with nodes has voted, even the gateway's own. For the expiry of a link or a form it isn't asked at all. The edit then waits for the nodes, and the expiry isn't looked at again.

**Suggested fix.** Ask `is_checked`, for links and forms too.

**Test.** [The script](../../tests/regression/clocks/while-nodes-are-silent-one-slow-machine-revives-an-expired-link.py).
