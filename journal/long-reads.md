# Long reads: the first byte, and several stripes to a call

## The problem

A whole read sent nothing until its first stripe of 23 MB had been fetched and verified, which took 32 ms on 20 nodes. And on 1,000 nodes a stripe is 850 calls of 27 KB,
which were [about half](cost-of-a-call.md) of a read's 8.3 CPU s a GB. The floor for the first is one small range, about 2 ms. For the second it is what the bytes cost on 20 nodes, 3.5.

## The design

- **A read of over 16 MiB begins with a piece of 256 KiB,** alone. Then come one that ends at 4 MiB, and whole stripes. The three share one turn. Shorter reads are left as they were, since each piece fetches the tree again.
- **[Up to four stripes are fetched together](../crates/client/src/fetch_together.rs),** if a call then stays under 256 KB, and the reader's share of the memory allows. So 20 nodes get none of it.
  One task makes the calls that each stripe's plan would begin with, and each stripe's read starts with those rows in hand. It asks for whatever is missing as it always has, so hedging, decoding and blaming are unchanged.
- **A node answers such a call from its cache** on the connection's task, as it did for one stripe.

| weighed, and not built | why not |
| --- | --- |
| Each stripe's read shares a call with the others, as a shared future | It keeps a future and a waking for each stripe and node, and the gateway's end of a call is mostly those. |
| Stripes of 96 MB | Ranges and repairs pay for them, and stored data has none. |
| The small first piece beside the large ones | On a few nodes their bytes queue ahead of its answer. |

The cost is that a node which is late for the shared call is asked again, or gone round, one hedge's delay later than before.

## Results

Dev builds on a machine at a load of 250, so only the ratios count. The second row stands for 1,000 nodes: 100 nodes and shards, and stripes of 2.3 MB, so that a call has the same 27 KB. It includes [forking](cost-of-a-call.md#a-third-round-forking).

| | before | after |
| --- | --- | --- |
| the first byte of 192 MB on 20 nodes, ms | 302; 242 | 9; 7 |
| CPU s a GB, four readers of 40 MB: first reads | 10.2; 10.7 | 7.1; 7.7 |
| second reads | 8.9; 9.2 | 6.6; 6.9 |

That is 0.70 to 0.75, where the aim was 0.6. The gateway's part fell only from 3.3 to 2.8, since 2.1 of it is the bytes'.
