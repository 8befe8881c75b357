# A rebuild gives up nothing that was saved

A rebuild inferred from the nodes' memos that its list was whole, and that inference had been mended six times. Whatever it then couldn't read was a fragment, and one flag, which every real fleet needs, gave those up.
Now the inference is checked against the result, and giving up can be undone.

**The result.** Before it replaces anything, the rebuild goes through the record of edits once, and notes in scratch tables what each hold and name will come to. Then it pages through every blob of the backup and of those rows.
One that has a hold or a name, and no manifest whose stripes were all found, stops it. Only `--abandon-blobs` gets past that. It is a flag of its own because `--abandon-volumes` is also the way past a list that is [wrongly refused](bugs/recovery-2d.md).
The check of the list stays, since with no backup nothing else speaks for old blobs.

**A blob that is given up** keeps its row, with no stripes, and its holds and names. It is in no live set, so it holds up no change and costs no margin. The ledger refuses to describe it, a lookup finds nothing and then hears that it exists, and so every reader says 503.
An upload replaces it. A later rebuild asks no leave for it again.

**Fragments are spared.** The fleet's record has up to 16 ranges of extents for each volume, which every heartbeat's response carries. A node deletes nothing there, even of a released slice or when it is low on space, until the ledger drops them after `--abandon-after`.

| instead | why not |
| --- | --- |
| make fragments live | nodes would report them as lost, and the margin would be negative |
| leave their leases open | a released slice is deleted whole |
| stop all deleting for a week | every real rebuild has fragments, and a full fleet needs the space |
| have each node keep its own list | a new file in the store, and a second place that must outlast a restart |

With more than 16 runs of fragments in a volume the ranges are joined, so some real garbage waits a week too.

In a trial build whose check of the list refused nothing, the scripts for restore-2, restore-3 and restore-4 still lost nothing.

**Cost.** The manifests and their stripes are looked up twice, and the record is read twice. Neither has been measured at size. Responses to heartbeats grow by up to about 150 bytes a volume for that week.
