# keeper-2: a passing read fault in a rebuild's scan gave a blob its rotten copy

**Found by** an independent test of the operator's tools.

**How it showed.** A blob's last stripe had rotted, but for the sliver with its manifest, and was uploaded again. The new copy couldn't be read for a moment
during the scan. The rebuild exited with 0, and the blob answered 503.

**Cause.** The fix of [third-5](third-2.md) passed over an unread last stripe if another with its root had been found. Of that one only the manifest had been read.

**Fix.** The nodes read the other copies back first. If none can be read, the rebuild refuses, and has replaced nothing.

**Test.** `but_it_does_if_only_the_manifest_of_that_copy_can_be_read`, and `scripts/repros keeper-2`.

**Cost.** Up to eight stripes are read for each last stripe that couldn't be.
