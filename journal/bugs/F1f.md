# F1f: a node at the address of one that lost power could never be called

Nodes' [own secrets](F1.md) caused it, so no release had it.

**How it showed.** In seed 9700058, a little after 40a5f08. A node lost power for good, and another was given its address 35 s later. The coordinator never reached that one, nor the next at that address.
So it counted as failed, and `fsck` was never clean. Seeds 9800185 and 9800297 of ee99f49 met it too, and in the second a gateway refused an upload within f.
On real sockets TCP's keepalive would end it after two minutes or more.

**Cause.** The coordinator's connection to the first was idle, and nothing closed it. A call for another node is refused without being sent, so no call found the connection dead, and each kept it from being closed as unused.

**Fix.** Before it refuses such a call, a connection that has none in flight, and has been silent for half a second, is closed and dialled again.
The first fix closed it only afterwards, so each caller still took the healthy node for failed once.

**Test.** `a_node_can_be_called_at_the_address_of_one_that_went_silently`, and for the first call `a_node_is_reached_at_an_address_whose_last_owner_left_a_connection_open`.
`a_call_for_the_last_owner_of_an_address_cuts_no_other_call_short` guards against closing a busy connection. The two later seeds pass with the fix, though it changes their histories.

**Cost.** Where another node really has the address, up to two more handshakes a second from each caller that keeps asking.
