# door-1: ten parts at a time starved beside single parts

**Found by** an independent test of [stress-6](stress-6.md)'s fix. **Fixed.**

**How it showed.** Beside twenty uploads of its token with one part at a time, an upload with ten ran out of tries.

**Cause.** Each upload had one turn in a sweep, however many of its parts waited.

**Fix.** A token's parts keep their order of arrival until a client times out. Then an upload has a turn for each part that waits.

**Test.** `ten_parts_at_a_time_are_not_starved_by_single_parts_of_their_token`.

**Cost.** The eldest upload is favoured only after the first timeout.
