# moving-2: `put --to` took effect twice, over a newer write

**Found by** an independent test of `put --to`, `get -r` and `mirror`. It is the same bug as [undo-13](undo-13.md), which has its cause, fix and test.
