# A6: a sliver that the gateway got wrong before it made its checksums

**Fixed.** It takes a gateway whose memory or processor is faulty between encoding and summing. No wrong byte is sent, since reads and decodes go by the stripe's root. [change-11](change-11.md) has the other wrong slivers.

**Seen.** Such a sliver passed every check of its holder, so it stayed for good, however many reads and repairs went round it.

**Fix.** A gateway that has read wrong bytes from a primary tells its holder, and so does a node whose decode had to do without one. The holder takes nobody's word for it.
It [decodes the stripe](../../crates/node/src/heal/compare.rs), checks the root, and replaces its sliver if that differs.

**Tests.** `such_a_primary_is_replaced_once_a_reader_has_met_it`, `a_decode_goes_round_a_primary_that_was_wrong_before_its_checksum_was_made`.

**Cost.** A field in `Recheck`, which nodes may now call. A holder that is reported fetches the stripe, one at a time.

**The second fix.** Parity that nobody had needed stayed wrong, and `fsck` was clean. We had thought that finding it takes a decode of every stripe, or encoding everything twice. But the codes are linear, so a few bytes of each sliver will do.
A gateway now [checks](late-flip.md) what it has made. For stripes that are already stored, [`fsck`](../../crates/coordinator/src/fsck/parity.rs) does the same:

1. Each holder reads its slivers of a page, and sends 52 bytes for each sliver of an extent. An extent's stripes have one arrangement, so their summaries add up.
2. Where they are no codeword, the job asks about that extent's stripes one by one. The nearest codeword names a few suspects, or else all are.
3. Each suspect decodes the stripe, and replaces its sliver if the root says so. The blob counts as degraded in that job.

**Its cost** is that `fsck` reads everything twice, the second time in the order of the blobs. For a whole fleet on hard disks we estimate three to four times as long as before, from a seek for each megabyte; that is not measured. `fsck --nodes` can't check parity, and costs what it did.
The scrub can't keep the summaries, which would take a node of the archive over a gigabyte. What would spare the second reading, and wasn't built: each node multiplies a summary by its coefficient in one parity check, and keeps one sum for each slice file.
The n sums then add up to zero wherever the nodes have scrubbed the same stripes, and only the other files need be read again.

**Left.** A stripe from an older gateway whose payload had flipped before all of the encoding is a sound codeword. Only a read shows that it doesn't give its root.

**Tests.** `a_clean_fsck_leaves_no_parity_that_was_wrong_before_its_checksum_was_made`, `nor_does_it_leave_such_a_secondary_or_such_data`.

**An independent check,** by reading, found no way for a node's `Recheck` to harm a sliver. A stripe that differs from the stored one in any field finds nothing, and a replacement is made only from a payload that has the root.
It found two faults, and each test failed before its fix:

- A lying node could keep each peer decoding, outside the repair rate. Those decodes now get a quarter of the rate at most (`false_reports_take_only_a_share_of_the_repair_rate`).
  A liar can still crowd out true reports, as it can flood any call that is open to it. The next reader of a wrong sliver reports it again.
- A repair threw its good slivers away if the second decode, which only finds whom to tell, failed (`a_repair_keeps_its_slivers_though_it_cannot_find_whom_to_tell`).

A later reading found one more cost. Reports are dropped while a check is paid for: four times as long as its stripe takes at the repair rate.
