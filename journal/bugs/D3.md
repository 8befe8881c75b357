# D3: a gateway that went on refusing after a pause

**Not reproduced, on 6b9345b or since.** It was reported once, from real machines: refusals for 100 s after 30 s without a processor.

On ten nodes with a dead-after of 3 s, a gateway with eight slow uploads of 40 MB and eight editors of small ones was frozen for 30 s. On 6b9345b and on 792a0ca the 16 uploads under way succeeded, and so did
all of about 400 in the next 50 s, the first within 1.2 s of the thaw. The independent check also freezes gateways, and asks that each serves again within 60 s.

Two known bugs would look like it. Uploads that have expired in a longer pause blocked new ones, which is [fixed](gateway-9.md). A gateway on saturated processors or a full network takes on more than it can
finish, which is the first cause of [C6](C6.md), and is open. The other report, of 3.3 bytes sent for 2.4, is listed there.
