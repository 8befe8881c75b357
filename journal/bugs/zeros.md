# A disk that gave zeros for a while lost its slivers for good

**Seen.** By reading the code, and then in a test. While a disk answered every read with zeros, each sliver that was read was forgotten, and its space given back.
If that began just after a `log-N` had been found to start with zeros, the whole file was cut to nothing.

**Cause.** Only the probe for blank files asked whether the disk gives zeros for everything.

**Fix.** Every read does. One that gives only zeros is repeated around the cache, between two reads of the identity files. If those are zeros too it is an error, and the node reports that its reads fail.
A disk that gives other garbage for a while still can't be told from rot.

**Tests.** `a_disk_that_gives_zeros_for_a_while_loses_nothing`, `nor_does_one_that_begins_to_once_a_segment_has_been_found_blank`.

**Cost.** Three more reads for each that gives only zeros. No whole sliver does, since it ends with checksums. A sliver that fails its checksum after a long read is read again.

**An independent check** read the paths by which zeros reach a reader, and found none that skips the confirmation. A sound disk whose two identity files are both zeroed passes for a failing one until the next mark rewrites them.
