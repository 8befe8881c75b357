# A9b: in a change, slow nodes got a duplicate, a copy or a list of parts refused

**Seen.** By reading, and then in a test. [A9](A9.md)'s fix asks the nodes whether they still have the bytes. During any change the answer was 503 if over 2f shards took 5 s to say, which load alone can do.

**Cause.** Silence counted if the volume was in doubt, and every switch puts it in doubt.

**Fix.** It counts only if the margin is negative too. Within f a change is now treated as calm is.

**Test.** `nor_to_refuse_a_duplicate_unless_the_fleet_is_beyond_f`.

**Cost.** If over 2f shards fall silent for good, and before any counts as dead, a duplicate is dropped as it would be outside a change.
