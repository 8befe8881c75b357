# store-11: a file that is zeroed in part is claimed until it is read (open)

**How it shows.** A node goes on claiming slivers that are zeros until an editor, a repair, `fsck` or the scrub reads them, as with any rot. Then they are healed.

**Cause.** The [probes](store-2.md) look only at the start of a `log-N` and the end of a slice file. They miss zeros elsewhere, under 1 MB of them at the start of a longer log,
and a slice file that is zeroed and then appended to. Finding them all takes reading the whole disk, which is the scrub.

**Test.** `slivers_at_the_zeroed_end_of_a_segment_are_not_claimed`, which is expected to fail.
