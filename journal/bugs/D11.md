# D11: `put` never got past parts whose holders are dead

It takes more than f.

**Seen.** The holders of an unfinished upload's parts die, and are replaced. Other uploads work again, but `put` of that file got 503 until the upload was aborted or expired.

**Cause.** The parts may come back with their nodes, so the gateway neither lists them nor calls them lost. `put` begins by asking for that list, and only tried again.

**Fix.** If the gateway could save new parts, that refusal carries the `Shardtide-Part-Size` header, and `put` then sends every part again.
Completing an upload, over S3 too, looks only at the parts that it names, so one that is left over can't hold it up.

**Test.** `put_sends_again_a_part_whose_holders_are_dead_and_replaced`.

**Cost.** Beyond f, `put` may send again parts that would have come back.

**An independent check** read it, and found no fault: parts that are sent again replace the old, and completing still checks the content ID and asks the nodes.
