# A9b: in a change, slow nodes got a duplicate, a copy or a list of parts refused

**Seen.** By reading, and then in a test. [A9](A9.md)'s fix asks the nodes whether they still have the bytes. During any change the answer was 503 if over 2f shards took 5 s to say, which load alone can do.

**Cause.** Silence counted if the volume was in doubt, and every switch puts it in doubt.

**Fix.** It counts only if the margin is negative too, counting the nodes that the gateway can't connect to. Within f a change is now treated as calm is.

**Test.** `nor_to_refuse_a_duplicate_unless_the_fleet_is_beyond_f`.

**Cost.** If over 2f shards keep their connections alive and never answer, a duplicate is dropped as it would be outside a change.

**An independent check** found that the first fix took stopped nodes for slow ones. If the old holders were stopped in mid-change, then until they counted as dead a new upload of a blob was dropped as a duplicate
and certified, though the blob couldn't be read. 6b9345b refused it. The test's own "slow" nodes refused connections. It now has both kinds, and failed before.
