# A6: a sliver that the gateway got wrong before it made its checksums

**Partly fixed.** It takes a gateway whose memory or processor is faulty between encoding and summing. No wrong byte is sent, since reads and decodes go by the stripe's root. [change-11](change-11.md) has the other wrong slivers.

**Seen.** Such a sliver passed every check of its holder, so it stayed for good, however many reads and repairs went round it.

**Fix.** A gateway that has read wrong bytes from a primary tells its holder, and so does a node whose decode had to do without one. The holder takes nobody's word for it.
It [decodes the stripe](../../crates/node/src/heal/compare.rs), checks the root, and replaces its sliver if that differs.

**Tests.** `such_a_primary_is_replaced_once_a_reader_has_met_it`, `a_decode_goes_round_a_primary_that_was_wrong_before_its_checksum_was_made`.

**Cost.** A field in `Recheck`, which nodes may now call. A holder that is reported fetches the stripe, one at a time.

**Open.** Parity that nobody has needed stays wrong, and `fsck` is clean. Nor does a degraded read get it replaced: that has hundreds of suspects, and each would fetch the stripe.
No check on one node can find it, since the sliver and its checksums are just those that a sound gateway would send for another payload. That leaves two ways, and neither was taken:

- `fsck` decodes and encodes every stripe, which sends the whole archive over the network more than once.
- The gateway encodes everything twice. That doubles its largest cost, and misses a fault that repeats itself.

The test is `a_clean_fsck_leaves_no_parity_that_was_wrong_before_its_checksum_was_made`.

**An independent check,** by reading, found no way for a node's `Recheck` to harm a sliver. A stripe that differs from the stored one in any field finds nothing, and a replacement is made only from a payload that has the root.
It found two faults, and each test failed before its fix:

- A lying node could keep each peer decoding, outside the repair rate. Those decodes now get a quarter of the rate at most (`false_reports_take_only_a_share_of_the_repair_rate`).
  A liar can still crowd out true reports, as it can flood any call that is open to it. The next reader of a wrong sliver reports it again.
- A repair threw its good slivers away if the second decode, which only finds whom to tell, failed (`a_repair_keeps_its_slivers_though_it_cannot_find_whom_to_tell`).

A later reading found one more cost. Reports are dropped while a check is paid for: four times as long as its stripe takes at the repair rate.
