# limits-5: in an outage, listings of large masters take a gigabyte outside `--memory`

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** Over f shards are away. Eight listings of a folder of 1,000 masters, each with the stripes of 100 GB, take a gateway with `--memory 500MB` to 1,078 MB. With only f away they take 4 MB.

**Cause.** `unreadable` (client/src/losses.rs) looks up every blob of a page, and keeps all their stripes, which are then copied twice. No pool is charged.

**A fix, untried.** Judge a page in batches of some thousands of stripes, under a permit.

**Test.** [A script](../../tests/regression/overload/listing-large-masters-in-an-outage-takes-gigabytes.py), which CI leaves out, since it is heavy, and takes over a minute.
