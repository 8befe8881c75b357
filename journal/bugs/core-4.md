# core-4: a full fleet deleted 99% of its bytes, and stayed full for three days

**Found by** an independent test of the core. It had the cause of [core-3](core-3.md), and has its fix and its test.
