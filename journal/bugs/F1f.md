# F1f: a node at the address of one that lost power could never be called

Nodes' [own secrets](F1.md) caused it, so no release had it.

**How it showed.** In seed 9700058, a little after 40a5f08. A node lost power for good, and another was given its address 35 s later. The coordinator never reached that one, nor the next at that address.
So it counted as failed, and `fsck` was never clean.

**Cause.** The coordinator's connection to the first was idle, and nothing closed it. A call for another node is refused without being sent, so no call found the connection dead, and each kept it from being closed as unused.

**Fix.** A connection that has refused such a call is closed, if nothing waits on it and it has been quiet for half a second. The next call dials anew.

**Test.** `a_node_can_be_called_at_the_address_of_one_that_went_silently`. The seed was not replayed with the fix, since the code had moved on.

**Cost.** Where another node really has the address, up to two more handshakes a second from each caller that keeps asking.
