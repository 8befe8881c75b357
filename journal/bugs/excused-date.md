# excused-date: a change dated blobs as checked, though their slivers had just failed its check

Wrong answer. It was reported as disks-2. In 0.3.0. **Found by** an independent test.

**How it showed.** Full disks had rot, and no room to heal it. The change finished, and `stat` said that all had been checked since its switch.

**Cause.** A full node is excused the stripes that n − f others have, and reports its slice as ready. Every volume whose slices were ready got the date.

**Fix.** A report names the slices that are ready only by an excuse, and their volumes keep their earlier date. From version 14.

**Test.** `a_slice_that_is_ready_only_by_an_excuse_is_named_until_it_has_those_slivers` and `a_change_dates_no_volume_in_which_a_full_node_does_without_slivers`.

**Cost.** A volume gets no date from a change in which any of its slices was excused, even if that has found room before the finish.
