# Handing the record of edits on

**The problem.** Each new holder of the first volume fetched the whole [record](record-of-edits.md) from the ledger, and the bound allowed them 50 MB/s together. By an independent model that is 0.3 days at 40 PB,
and 6 days with five times the uploads.

## What a node's page proves

A page's signature covered its rows, and not its bounds. And a node may have pages of a ledger that has since been fenced. Either way a page could claim a stretch that it lacks, and its successor would report ready with a hole.

| option | |
| --- | --- |
| follow each row's `previous` | Nodes can't read encrypted rows |
| a second signature for the bounds | Each upload's page would be signed twice |
| sign the bounds and the term, and no more | Two copies of a ledger have one term until one is fenced |
| **that, and ask the ledger for the row that ends each page** | One query for each MB. A row's ID has 64 random bits, so a ledger that has it shares its history |

That query also drops what has expired. The rule for expiry is unchanged: 31 days, and all since the second newest snapshot.

## Taking turns

The new holder fetches a page from the ledger, at its first hole. If more is left it makes up to 32 calls of 1 MB to its predecessor, and so on. So the ledger gives a sixtieth, and fills whatever the other lacks.
A node that fails, ends or takes over 7 s for a turn gives way to one of three others. With only the predecessor, f crashes would leave the bound as it was.

A record of one page calls no other node, so a small fleet's change is as before. Pages of version 12 are plain and have unsigned bounds, so they are never handed on. Nodes report their size, and the bound counts it as before.

By the formula, a copy of 516 GB and 80 new holders now take 1.2 days, which is one disk's 5 MB/s, where they took 9.6.

**Tests.** `no_page_can_hide_a_hole`, and in one process a record of a few MB, with a predecessor that is sound, has crashed, or has a third of its file overwritten. **No large record was timed.**

**Left.** After a rebuild or a catch-up every holder still fetches the whole record, since rows may have been put between others.
