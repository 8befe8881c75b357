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

## Readiness, dead processes and logs in release 0.2

| check | answers 200 while | use it for |
| --- | --- | --- |
| `/healthz` | the process runs | restarting it, and as the balancer's last resort |
| `/readyz` | it can certify: a coordinator and the ledger answer, the holders of n − f shards of every volume say that they would take a put, the fleet has room, and it hasn't been paused in the last 3 s | `PUT` and `POST` of blobs, parts and objects |
| `/readyz/reads` | a coordinator and the ledger answer, it can read n − 2f shards of every volume, and within twice `--dead-after` it has reached enough nodes to list and to deny | everything else: reads, deletes, the console and operators' commands |

They are on the HTTP port, and speak for S3 too. They need no traffic: a gateway renews its session every 2 s, and probes each node
every 10 s. Both fail if its clock is 10 minutes out, since S3's signatures go by that. An overloaded gateway stays ready, since taking it out would only overload the others. One whose connections are all taken fails both, since it serves no editor's new one.

`status` and the console count them, and warn of any that has been silent for twice `--dead-after`. Start it again. They go by
`--name`, which is the host's name and the port unless you set it. One that was stopped with SIGTERM is `stopped`, and no cause for
a warning, if it could still reach a coordinator. After a day of silence either is forgotten, and its alert ends.

A standby is dead if it was streaming and no longer is. With several servers in the coordinators' URL, each is asked, and goes by its name there. After a promotion
the old primary is dead until it streams. A standby that isn't in the URL isn't shown.

With one server in the URL, the standbys are those that it lists, by their `application_name`, and with `GRANT pg_monitor` by their addresses too. It notices a frozen one
only after its `wal_sender_timeout`. A standby can't say that it is stopping, so one that you remove is dead until a new one joins or the day is over.

| who | logs |
| --- | --- |
| gateway | [each request](../docs/events.md#the-access-log); why, for each 503 and each download that is cut short, with the request's ID; each change in its readiness |
| coordinator | each change in a node's health, each stage of a change, and each gateway, coordinator or standby that starts, stops or dies. Operators' commands are [events](../docs/events.md) |
| node | each repair's start and end: the volume, what was missing, the bytes copied and rebuilt, and the time |

A volume's first repair in an epoch is always logged. Of the rest, such as for missed uploads, one a minute is, and the others are added up.
