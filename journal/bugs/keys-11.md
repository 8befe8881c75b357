# keys-11: two short outages of a gateway's link let an old put pass

**Found by** an independent test of the clients.

**How it showed.** A put lay whole in its socket while the gateway waited twice for 6 s. It then replaced a master that had followed its retry.

**Cause.** A body counted as sent when it was read.

**Fix.** It counts as sent only when the gateway has had to wait for it, or has read more than sockets hold.

**Test.** `what_may_have_lain_in_a_socket_is_no_sign_of_its_client`.

**Cost.** A put that a gateway reads at under 4 MB/s, for want of memory or nodes, gets 503 if its key is written meanwhile.
