# Turns that a retry can't upset

**The problem.** [Admission](admission.md) never refuses a part of an upload that has begun. When capacity falls, 240 parts may wait for a link that saves 108 a minute, and their clients hang up after 60 s.
In the order of arrival nothing was then saved ([stress-6](bugs/stress-6.md)), and the backlog shut the door for good ([stress-1](bugs/stress-1.md)).

## The design

A token's work is served in the order of arrival, unless a client has given up in the last 150 s. Only then do its parts change order, and rules 2 and 3 apply.

1. **A place follows from identity.** Tokens are swept in the order of their hashes, a token's transfers in the order that they began, and an upload's turns, one for each part that waits, go to its lowest parts.
2. **A long sweep turns round,** so that the waits differ. In a circle that takes just the timeout, every part would again be served as its client leaves.
3. **The eldest transfer gets up to every other turn,** once it has waited 20 s, or a third of the timeout last seen. Equal shares alone can fail every upload at the same moment.
4. **A token with no backlog is let in as a guest.** Short guests are bounded by the new work that waits. Long ones come freely until a sweep takes about 12 s, and then one at a time, [not counting idle ones](bugs/courier-8.md).

| weighed, and not built | why not |
| --- | --- |
| 503 for a part behind 20 s of work | boto3 uses its five tries in about 8 s, and then aborts the upload. |
| Newest first, once a client has hung up | A patient client that shares the token would starve. |
| Remembering a part's first arrival | A balancer sends the retry to another gateway. |
| Repeating `100 Continue` to keep the client | It doesn't reach one that is blocked in sending, and proxies differ. |
| Always admitting an idle token | A rush of new editors would fail the uploads that have begun. |
| A cap on each token's connections and memory | A site with one token couldn't use its gateway. |

## Results

In the [model](../crates/client/src/admission/multipart_tests.rs), with 30 parts for each upload, five tries and 200 Mbit/s:

| editors | tokens | parts at a time | timeout, s | gateways | finished | of the capacity |
| --- | --- | --- | --- | --- | --- | --- |
| 24 | 24, or 1 | 10 | 60 | 1 | 24 | 0.96 |
| 24 | 24 | 10 | 60 | 3 | 14 | 0.94 |
| 24 | 24 | 10 | 15 | 1 | 2 | 0.74 |
| 200 | 200 | 1 | 60 | 1 | 200 | 0.96 |
| 200 | 1 | 1 | 60 | 1 | 200 | 0.95 |
| 300 | 300, or 1 | 10 | 60 | 1 | 5, or 11 | 0.94, or 0.96 |

With boto3 and a timeout of 15 s, on a busy machine, 2 of 24 masters were saved, where none had been (one run each).

## What failed

- At first the fixed order always applied, with one turn for each upload. An independent test found that an upload with ten parts at a time then ran out of tries beside twenty with one, where the order of arrival took 29 s. It now takes 32.
- In that version, without turning round, the 200 editors with one token finished 53 uploads, at 0.81 of the capacity.
- The door first measured a sweep by the limit alone, which at its least overstates the capacity twofold. A rush of 300 new tokens then failed 6 of 10 uploads that had begun. Now it fails none.
