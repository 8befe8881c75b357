# kept-waiting: a put got 503 because the cluster itself had been slow

**Found by** CI, in `a_leaver_and_a_helper_lose_index_files` on Red Stuff. With only nodes failed, within f, a put took 3.3 s and got "the request was held up or is a retry".

**Cause.** It was first put down to full processors. They only made the put slow. The drill's three workers share a token, and put and delete one file under one key, so their requests are [alike](../order-of-edits.md).
A request counted as a late try if it reached *the ledger* over 2 s after a like one that was signed no earlier. So the time that its own gateway spent on slivers and marks counted against it, even if nothing had happened meanwhile.
That run's log doesn't say which check refused it. Of those that give this answer, only this one can do so within 8 s without eight conflicts in a row.

**Fix.**

- If nothing has been edited or answered since a request's last byte, it is judged as of that byte.
- If its key has since been put or deleted with no condition, it counts as made [just before that](../overlapping-uploads.md). That is right for a client who is waiting, and changes nothing for one who has gone.

To count no time in a gateway, up to the 8 s for which a client is taken to wait, would have been one line. But a proxy may keep a first try's connection while its client retries and saves a master, and a delete would then remove that.

**Left.** Such a request still gets 503 if all that came meanwhile had a condition, changed tags, or began earlier and has other bytes. So does a batch delete, and in a versioned bucket a put or delete that a write of the other kind has passed: a late try must add no version.

**Tests.** `scripts/repros kept-waiting` gets the same answer from 8a78b3d5, by stopping the nodes for 3 s. In CI: `a_write_that_the_cluster_has_kept_waiting_is_not_refused_for_that`, and `but_it_undoes_nothing_that_came_while_it_waited`.
