# D13: three failures that were never explained

**No fault of the product was found.** Their logs are gone, so none of these causes is proved. Each was seen before its likely cause was mended, and none has been seen since.

**A coordinator vanished** from `as_nodes_freeze_uploads_stop_past_f_and_reads_past_2f`, with nothing in its log or the kernel's (recorded in 741743e).
A coordinator logs an error, a panic and a request to stop, and `local up` puts it out of a terminal's reach. That leaves a signal that kills.
At that time the independent check sent SIGKILL to pids that the machine had used again, and [one such death](../drills.md) was matched to its record to 0.1 s.
It stopped doing so with 9976b8e. `local` and the tests' driver make sure of a process before they signal it. The test passed 32 times then, and 7 more now at a load of over 200.
A coordinator that is killed breaks no promise.

**Connections to three gateways were refused for a minute after a restore** (recorded in 9976b8e). `local start` then moved a gateway without a word if another cluster had taken
its port, and in the same round the same checker was seen to go on asking old ports. Since 2442c4c it keeps the port or fails: `a_gateway_keeps_its_port_or_says_that_it_has_moved`.
It also fails if a gateway ends as it starts. `ledger rebuild --dir`, which once returned before the gateways listened, waits for each one's `/readyz`.
Only local clusters choose their own ports.

**Seed 701 failed once on 5d6a45a,** and its record can't be recovered. Running that commit again showed [two ways in which it fails, and a third is possible](../independent-check.md#a-failure-whose-record-was-lost).
One was a margin that was too high, mended in 9337157, and the others were the checker's own. The seed has since passed on three kinds of ledger.
