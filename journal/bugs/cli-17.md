# cli-17: a command took a cache's old 404 for a gateway's

**Found by** a review of the commands.

**How it showed.** A cache that ignores `no-store` had kept the answer to another client's request. `stat` exited with 3 for a blob that had been saved since.

**Cause.** That request had no `Shardtide-Echo`, so its answer had none, and passed for an earlier version's.

**Fix.** Every answer has the header.

**Test.** `nor_can_a_cache_that_has_kept_the_answer_to_somebody_elses_request`.

**Cost.** A proxy must pass that header of a command's request on, as it must the console's.
