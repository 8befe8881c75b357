# Calls at the peak

## The problem

fleet-rush has 2,000 nodes on 32 cores, and 4,000 uploads a minute. After [the redesigns](after-the-redesigns.md) its calm still left few cores idle, and uploads' p50 and p99 were 457 and 874 ms, where a lone upload takes about 60.
We took both for the [cost of a call](cost-of-a-call.md). **The idle cores are, but the latency was mostly our own pauses.**

## Where the calm goes

Each figure here is one run of a release build on an idle AMD machine of 32 cores: 5 s of fleet-rush's calm to settle, and then 8 s that count. So a p99 rests on about 750 uploads. Calls were counted on one node in fifty.

| a second | | cores |
| --- | --- | --- |
| 68,000 `Put`s, 72,000 `Fetch`es, 5,000 to 14,000 `StoreMark`s, and 3,000 probes and promises | nodes | 15.4, of which 6.1 in the kernel |
| | gateways | 10.9, of which 3.7 in the kernel |
| | coordinators; the load's own program | 1.0; 1.0 |
| | idle | 3.4 |

That is about 100 µs a call at the node and 65 at the gateway, bytes and heartbeats included. [The floor](full-processors.md#fleet-rushs-budget) is 18 cores in all, and we use 28.

With no [pauses](full-processors.md#sharing-a-waking) the calm doesn't fit, so they stay. But a pause held up every round of an upload: the slivers, the round of marks that was in flight and then its own, the lease's members to be told, and again to be heard.
That is nearly four pauses, where only the first has many calls to share a waking with.

## What changed

1. **Marks and leases have connections of their own,** and a byte on one [ends a node's pause](../crates/host/src/moderation.rs). The calls that have gathered are served with it. It costs a gateway a third connection to each holder of the first volume.
2. **All of a machine's nodes pause alike.** Each used to step its interval up or down while the idle time was outside a band, so within the band they kept whatever their histories had left them. A request waits for the longest, and the shortest use the most processor.
   Now the interval is a function of the idle time: 140 ms with none, and nothing at 35%. The first look also comes after 0.3 s of load, where it took 0.8 s and then went in steps.
3. **A thread gets back [the blocks that it has just freed](../crates/shardtide/src/recycler.rs).**
4. Smaller things, not timed apart: a call comes in one read; a one-thread node answers up to eight gathered reads with no task for each; a commit makes two `fstat`s fewer; a round has one timer, and not one for each answer; a stream lies in its task's memory.

All these rows have 4.

| | uploads' p50; p99, ms | reads' p50 | cores: nodes; gateways; idle | nodes' time slices a second |
| --- | --- | --- | --- | --- |
| as it was | 532; 821 | 196 | 15.4; 10.9; 3.4 | 36,000 |
| with 1 and 3 | 199; 450 | 185 | 15.5; 11.0; 3.3 | 38,000 |
| and every node pausing 80 ms | **142; 306** | 98 | 14.8; 10.3; 4.6 | 36,000 |
| 40 ms | 170; 572 | 76 | 17.6; 9.9; 2.4 | 59,000 |
| 40 ms, without 3 | 224; 562 | 96 | 18.5; 9.9; 1.7 | 58,000 |
| not at all | 729; 1,737 | 263 | 19.8; 10.2; 0.3 | 139,000 |

So 3 takes 5% off the nodes. 1 nearly triples the rounds of marks, since each is quicker and so serves fewer uploads, and yet it costs no more in all.

## What a cold touch costs

Two thirds of a node's time is in its own code, and a function of a few instructions can have 1% of it. So we timed 60 dependent reads just after a waking, in 200 processes on a busy Intel machine:

| ns for each | |
| --- | --- |
| each on another private page | 263 |
| the same within a huge page | 130 |
| three pages in all | 74 |
| each on another page that all processes share, as code is | 189 |
| the same within huge pages | 78 |

A call of 100 µs is thus some 400 cold pages, and that led to 3. mimalloc's own functions had had 10% of a node's time.

## What gained nothing

All with pauses of 40 ms, against 17.6 cores for the nodes and 9.9 for the gateways.

| | nodes; gateways | |
| --- | --- | --- |
| a gateway's worker naps for 0.3 or 1 ms before it parks, while replies are frequent | 17.7; 9.9 | We had guessed that its workers' wakings were a third of its cost. They were as many as before |
| four threads for each gateway, and not 32 | 17.8; 9.2 | A quarter of the wakings, for 7%, and uploads were slower: 206; 680 |
| the program's text in huge pages, copied before forking | 17.0; 10.2 | It took 9% off nodes on the Intel machine. But each node's resident size would seem to grow by the whole text |
| never returning free memory | 17.7; 9.9 | |

**A cache of stripes in the gateway** would save about a quarter of this workload's reads (computed), nearly all by serving what the same gateway has just been sent. It would do nothing for masters, and a read that follows an upload would no longer show that the nodes have it. It was not built.

## Uploads that share their calls: a patch

[shared-calls.patch](patches/shared-calls.patch) has a busy gateway's stripes wait for each other, in the groups that a [fast sender's](flowing-uploads.md#several-stripes-to-a-call) have, and sends 0.3 s of uploads to one volume.
With a wait of 80 ms, on top of all the above, one run of 16 s had uploads at 185 and 276 ms. The nodes took 13.8 cores and the gateways 9.5, and **6.4 were idle,** where 4.6 had been on another machine.

It is meant to wait only while the nodes are slow, so that a change gets those cores and the calm loses nothing. **That was not timed:** the script for those runs gave up on its first change after 170 s, left the cluster running, and so spoilt the rest. Before it goes in:

- A node fails a whole call if one of its stripes is withdrawn, or has another root. So a withdrawal must drop only its own slivers, and a second try must go alone.
- Without the common volume, stripes meet on only half of their holders, which saves a third of the calls and not over half (computed).

## A lone request's calls

They had only been [computed](read-leases.md#measured). These were counted on a tenth of 1,000 nodes, in one run of 7 to 12 requests, at a load of 300.

| | without renewals | renewals, at the rate that this machine managed | all | the bar |
| --- | --- | --- | --- | --- |
| a put of 1 MB | 1,274 | 227, at 2.2 a second | **1,501** | 1,450 |
| an S3 put | 1,531 | 437, at 1.4 | **1,968** | 1,650 |
| a HEAD | 11 | 85, at 7.2 | 96 | |

The bars are for requests 150 ms apart, which the puts couldn't keep to here. With the HEAD's share of renewals they would take 1,359 and 1,616.

## Left

- A call still costs half as much again as the floor. What remains is flat at both ends.
- `fleet up` doesn't fork its nodes. They would become the forker's children, which operators' scripts would notice, and the gain with a few nodes to a core is unmeasured.
- **The change at the peak has got worse, and this work may be why.** [Two later runs](what-a-change-waits-for.md) had the calm at 143; 308 and 147; 309 ms, but the change's p99 at 60 s and 12 s, where it had been 4.
  Other changes came in between, and none was tried alone. But on full processors the longest pause is now 140 ms and not 200, marks cut pauses short, and slow rounds of marks no longer serve many uploads each. All three cost capacity just then.
  Time that first: a longer `LONGEST`, and a least gap between a gateway's rounds of marks while its puts are slow. The unfinished change in the runs of the patch may have been the same thing.
