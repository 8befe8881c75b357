# heal-7: a retired node's released copy counted as used for its successor on the same file system

**Found by** an independent test of the core.

**Seen.** On three of ten machines that were 46% full, a new node took over from the old one. The fleet was then "84% full", and refused every upload for `--delete-after`.

**Cause.** `fill` took only a node's own condemned bytes for free. The neighbour deletes early only under 10% free, and uploads stopped first.

**Fix.** A heartbeat names the node's file system, by the kernel's boot ID and the device. What a neighbour there has condemned counts as free, up to the node's `--capacity`, for as long as that neighbour is heard.

**Test.** `a_running_neighbours_garbage_counts_as_free_up_to_a_nodes_capacity`.

Its script retires the nodes while the fleet is empty. At 46% `retire` refuses, since the successors pass 80% while both copies must be kept. The script also used to fill by a `status` that was seconds behind.

**Cost.** A field in the heartbeat.

**Left.** Nodes on several machines that share one network file system aren't known as neighbours. Nor does a node that has been stopped delete anything: empty its directory.
