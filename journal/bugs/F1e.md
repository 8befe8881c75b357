# F1e: a working node's half-sent frames stopped uploads

**Fixed.**

**How it showed.** With a working node's secret, begin two frames of 128 MiB, and send a byte now and then. That server read no other long call: no upload on a node, and no long heartbeat on a coordinator.

**Cause.** A frame's whole length is taken from the server's budget before it is read, and nodes shared that budget with gateways.

**Fix.** One node may hold at most 112 of its 256 MiB, on all its connections together, so the longest call of any other has room. A retired node never had any of it.

**Tests.** `a_working_nodes_half_sent_frames_hold_up_no_other_caller`, which fails without the fix. `a_retired_nodes_half_sent_frames_hold_up_no_other_caller` and `a_retired_nodes_flood_stops_no_upload` guard what was so already.

**Cost.** A node's call may be 112 MiB at most. The longest honest one is a delivery of under 72 MB.

**What is left.** Two working nodes' secrets together can still do it. One can hold the separate budget for sums and decodes, or flood its calls, and so hold up repair.
That breaks no promise. The guarantee is about one node's frames, and the table of credentials says that a working node's secret can flood the calls that are open to it. Retiring either node ends it. Uploads get 503 meanwhile, and nothing is lost.

**An independent check** read the fix, and found no honest caller that it refuses or starves. Gateways, coordinators and nodes with the join secret take no share, and a call waits for its share before it queues for the budget.
Sums and decodes take none, so they can't hold what their own fetches need. A delivery does make calls while it holds a share, but each has a time limit.
