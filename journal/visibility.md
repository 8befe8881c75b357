# Letting operators see it

In 0.1 a handoff with a crash and a 503 left almost no line in any log. `/readyz` said only that the gateway had once been given stripe
numbers, so it stayed 200 with every node dead. Nothing listed gateways or coordinators.

## The log's rate

| option | |
| --- | --- |
| a flag or a timer beside each statement, as 0.1 had in a few places | each new statement needs one, and most would be forgotten |
| `tracing-throttle` 0.4 | by default it keys on the fields' values too, so lines with request IDs or node names are all different, and all pass. 11,500 lines |
| one budget for the process | a flood of 503s would drop the line that says why |
| **a token bucket for each statement, in the subscriber** | about 50 lines, and the code that logs knows nothing of it |

The burst is 1,000, so that a week's 320 nodes each get their line. Operators' orders need no exemption: those that are carried out have
a statement to themselves. Drops are reported by a timer, since the end of a flood has no later line to carry the count.

The limit alone won't do for repairs. A node that misses every upload starts one in each of its 16 volumes every 1.5 s, and those would
use up the lines of a handoff. So a volume's first repair in an epoch is always logged, and the others are sampled and added up.

## A request's ID

It is a task-local. Passing it as an argument was the first plan, but the S3 library asks for a key's secret without giving the request,
and that lookup can end in a 503. The library also makes errors of its own, so the ID is put into their XML afterwards.

A cause is one of five words. A coordinator's refusals are only text, so "no coordinator" and "no ledger" share one, and the text tells them apart.

## Readiness without traffic

| evidence | fails when |
| --- | --- |
| the last uploads' outcomes | a balancer stops sending them, and the gateway never recovers |
| the coordinators' verdicts on the nodes | only this gateway is cut off; or only the coordinators are, and every gateway would be taken out for nothing |
| the links' state | they are idle: a link notices a frozen peer only while a call waits. The test of an idle gateway fails so |
| **the links' state, with one small call to each node in each dead-after** | |

With 200 nodes and the default 10 s, an idle gateway took 0.3% of a core and sent 0.8 kB/s in all. With 30 of the nodes frozen and no
traffic, `/readyz` failed after 10.9, 12.1 and 11.0 s, and was back 1.0 s after each thaw. (Those calls were empty; they now carry the node's name.)

An honest `/readyz` fails on every gateway at once when the fleet is full or past f. A balancer would then stop reads, deletes and the
commands that mend it, so there is a second check, `/readyz/reads`. `local up` had waited for `/readyz` too, and now only warns if the nodes are the cause.

## Gateways, coordinators and standbys

Prometheus's `up` knows of dead targets, but `status` and the console can't ask it. Sessions have no name, and end after a minute of
silence. The fleet's state is sent to every gateway at each change. So they have a document of their own in the ledger. Gateways tell
a coordinator, and each coordinator writes what it has heard every 2 s, so more gateways add no transactions.

A clean stop is announced, and silence is forgotten after a day, which saves a command for forgetting. `pg_stat_replication` shows an
ordinary user each standby's `application_name` and nothing of its state, so a query for `state = 'streaming'` finds none.

Seen in a log, and not by a test: a gateway "stopped", was "running" and "stopped" again within 90 ms. Two writes had shared a
transaction, and their results were taken in the other order. They now take turns.
