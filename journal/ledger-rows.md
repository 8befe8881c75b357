# What the ledger keeps of a blob, and what a stripe costs under its lock

**The problem.** 0.1 kept a row of 310 bytes for each stripe, and 42 more in a digest. Its benchmark assumed 39 stripes a blob, but every
part of an upload ends a stripe, and the AWS CLI and rclone make 108 and 172 of 900 MB. The bar is 4 KB for such a blob from `put`.

## Rows

| option | |
| --- | --- |
| A row for each extent, rewritten as each stripe is certified | 32 dead versions of each row, in the largest table. |
| All of a blob's stripes in its own row | The fastest lookup. But healers ask by extent, which would take two reads and a row of up to 2.8 MB. |
| One table, whose rows are merged when the blob is recorded | Less code. But every stripe leaves dead rows in a table of 300 GB, whose vacuum reads all its indexes. |
| **A small table of stripes in progress, folded into a row for each extent** | Chosen. The large table's rows are inserted once and deleted once. |

Only the last was built. A stripe takes about 42 bytes in its extent's row, 32 of them its root, and two in the blob's list. With every
index, 900 MB from `put` takes **2,910 bytes**. The archive's mix of tools, through eight gateways, takes 6.9 KB.
An independent check measured 3,008 bytes for 41 stripes, in a small table with random IDs and autovacuum on. The test, which comes close to the bar, has 55.

**Acknowledgements became a count.** The bitmap was 125 bytes a stripe. Which tenth of the shards is missing is random, so it can't
be packed below 58. No reader used it: shards move, and healing soon fills the gaps. A certificate still names each stripe's root and epoch,
and says truly how many shards acknowledged.

The simulator did use it, to check that no acknowledged sliver is lost. A count alone would hide a loss behind a straggler that
arrived later. So it now also requires every sliver that a holder has had, in the certified epoch or after. Of the eight planted bugs that such checks
find, it found seven within 99 seeds. It missed `rule-4-tenure` in 150; that once took 103, under other seeds.

**Digests are gone.** They would have doubled the bytes. `Describe` now reads one row for each extent, in one statement for 1,024 of them. That is
not free: 160 new nodes need 610,000 stripes a second, or 33,000 rows, which lie scattered over the table. From memory they cost the primary
0.4 of a core. From a disk they are that many random reads, for four days a week. A copy that took each stripe's description from its source
would need none; that is not built.

## Bounds

Three things could put any amount of work in one transaction, which would then fail for ever at its 5 s limit.

| | now |
| --- | --- |
| An upload could have millions of stripes, and was refused only when it was completed. | The stripe or part that would pass 65,536 is refused. |
| A dead gateway's uploads were all dropped at once. | 128 at a time. |
| Deleting a bucket hid all its unfinished uploads at once. | 1,024 at a time; the request is retried. |

A deleted blob still leaves its ID for ever, so that it answers 410.

## The lock

We guessed that smaller rows would be all that it took, since 0.1 had certified 4,000 stripes a second. But that benchmark sent only `Certify`.
A real stripe is a part, which also takes a look at its upload and an `AddPart`: three decisions, twelve statements and a round trip.
And its leases were empty, where a real one has 500 extents to decode.

| | stripes a second |
| --- | --- |
| Reads and writes of one kind share a statement ([`unsent.rs`](../crates/ledger/src/unsent.rs)); empty leases | 1,536 |
| And the rest below; leases half full | 2,650 |

- A part's look at its upload takes no transaction, unless it finds nothing. Lists of parts are read outside the lock.
- Beginning or ending one upload no longer discards what was prefetched for all the others.
- Other coordinators' changes to leases stay encoded, and the cache compares two versions only from where they differ.
- A transaction takes 512 decisions, and a large fleet's joins and reports go in once a second ([`rewrites.rs`](../crates/coordinator/src/rewrites.rs)).

These were measured together, once, on an idle machine. The primary then uses one core of its four, so the limit is the lock.
[The benchmark](benchmarks-ledger.md) still misses three bars. What is left under the lock, by a profile on a busy machine:

- Each coordinator decodes, updates and rewrites the liveness record of 4,000 nodes every second, which takes 30 ms or more each time.
- A join or a report rewrites the whole fleet, and the other coordinators read it again.
- Counting 900 acknowledgements is a sixth of a coordinator's share.
- A part's last stripe could be certified by its `AddPart`, as a blob's is by its `CommitBlob`.
