# public-18: `put` gets nowhere if requests are cut off before 24 MB

**Fixed. Found by** an independent test.

**How it showed.** Through a proxy that allows a request 60 s, on a line of under 3 Mbit/s, `put` and `mirror` sent the same part for ever. So did the editors' page, with four parts of 32 MiB at a time.

**Fix.** A request is too long if two tries in a row have begun to send it and got no gateway's answer, while a short request gets one. The commands then [halve their parts](../../crates/shardtide/src/transfer/part_plan.rs), and send one at a time until those are quick. After 256 successes the next file may have longer ones.

Resuming had rested on one layout for each file. Now a part says its offset, the gateway lists that, and a saved part counts if it begins where the one before it ends. The offset also lets the gateway hash it as it arrives.

The page halves its parts too, down to S3's 5 MiB, and keeps those before the first gap. It finds the layout again from the parts' sizes when it resumes, and from `GetObjectAttributes` when it compares a saved file.

**Not chosen.** Short parts from the start would cost every upload short stripes. Keeping what a cut request has delivered would need a part to be added that nobody has finished, and does nothing behind a proxy that buffers.

**Left.** An upload has 10,000 parts, so a request must carry a ten-thousandth of its file. Each run begins with whole stripes, and learns again.

**Tests.** `put_sends_shorter_parts_until_they_get_through_and_keeps_those_that_are_saved`, `parts_shrink_until_they_get_through_and_are_then_resumed_and_recognised`.
