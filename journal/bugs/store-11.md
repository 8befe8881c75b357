# store-11: a file that is zeroed in part is claimed until it is read (open)

**How it shows.** A node goes on claiming slivers that are zeros until an editor, a repair, `fsck`, the scrub or the next change reads them, as with any rot. Then they are healed.

**Cause.** The [probes](store-2.md) look only at the start of a `log-N` and the end of a slice file. They miss zeros elsewhere, under 1 MB of them at the start of a longer log,
and a slice file that is zeroed and then appended to.

**Why no fix is possible.** Zeros that are written over a file change neither its length nor its holes, and a disk that makes them changes no date. So a node can tell such a disk from a
sound one only by reading a block that differs. Until it has read them all, one of the others may be zeros. To claim nothing false it would have to read the whole disk before each claim,
which is a day for 20 TB, and the first blocks could be zeroed again meanwhile.

| considered | why not |
| --- | --- |
| probes at the quarters of each file | They would pass the test, in which most of a file is zeroed. But a `log-N` is 1 GB, so they would still miss 250 MB, at four times the seeks. |
| comparing each file's date at the start | It sees only zeros that came through the file system, and a copied directory would be read whole before it served. |
| claiming nothing after a start until all is read | A rolling restart would put the fleet beyond f for days. It doesn't help a node that is running. |

What bounds it is that every holder [reads back](../reading-back.md) all that it has in each change, so such damage doesn't add up over the epochs. No zeros are ever served.

**Test.** `slivers_at_the_zeroed_end_of_a_segment_are_not_claimed`, which is expected to fail.

**An independent check** agrees with the argument: no probe that reads less than the disk can find every run of zeros.
