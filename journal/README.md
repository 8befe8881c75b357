# Journal

There is one page for each design decision: the problem, what was tried, what was measured, and what failed.
A page describes the code as it was then, and [ARCHITECTURE.md](../ARCHITECTURE.md) describes it as it is. This index marks the pages that later ones have superseded.
A section headed "… in release 0.2" or "… in release 0.3" has the rare cases and exact thresholds that the manual leaves out.

*The brief* is the archive's requirements, which the README's [promises](../README.md#what-it-promises) restate. *The referee* is the independent load checker of the [benchmarks](../docs/benchmarks.md). Older pages use [words that have since been dropped](#old-words).

- [bugs](bugs/README.md) has a row for every bug that was known at 6b9345b or found since, and most have a page: how it showed, its cause, its fix and its test. The open ones are in the [known issues](../docs/known-issues.md).
- [patches](patches) has the designs that lost or were not finished, and additions to the independent checks. Each applies to an older commit.
- [benchmarks](benchmarks) has the plots and drivers of some runs.

## Coding

- [code](code.md): how a stripe is encoded, decoded and repaired quickly.
- [grid](grid.md): a second code that stores a third less, the seam between the two, and checksums that verify a rebuilt sliver.
- [second-dimension](second-dimension.md): what Red Stuff buys over plain Reed-Solomon, and its price in space.
- [archive-profile](archive-profile.md): f = 75 and columns of 10, what that stores, the storms with it, and a patch that has small blobs share an extent.
- [certificate](certificate.md): what a certificate says, and how a stripe is verified. **Partly superseded** by [encryption](encryption.md), which has a stripe's present format.
- [stripe-size](stripe-size.md): 6, 12, 24 or 48 MB.
- [extents](extents.md): keeping an upload's stripes together, sets of them at a byte an extent, and slow editors.

## A node's disk

- [store](store.md): a node's disk: one log, a file for each range of extents, and an LSM tree beside them.
- [doubts](doubts.md): why a node destroys nothing on its own guess, and every place that frees bytes.
- [page-cache](page-cache.md): why the log is written through the page cache, and how little of it stays there.
- [huge-pages](huge-pages.md): what halved uploads on one machine, and why nothing uses pages of 2 MiB.
- [one-sync](one-sync.md): a mark and its edits in one sync, where there were five.
- [sick-disks](sick-disks.md): a disk that fills with the logs on it, one that hangs on reads, and the space behind a lost index.
- [full-disks](full-disks.md): where uploads stop, and how a full fleet always gets out.
- [space-after-deleting](space-after-deleting.md): why nearly empty hard disks keep about 200 MB each.
- [long-runs](long-runs.md): copying and reading back on hard disks with few seeks, and a bound that counts the rest.
- [hard-disk-week](hard-disk-week.md): the parts of a quicker change on 30 TB disks, and what a second reading found.
- [shared-extents](shared-extents.md): one extent for a folder's frames and sidecars.
- [filling-a-disk](filling-a-disk.md): what an upload and a fill cost a hard disk, and the bound that follows.
- [room-between-changes](room-between-changes.md): forecasting the fill by last week's uploads.
- [handing-edits-on](handing-edits-on.md): a new holder takes the record of edits from a node that it doesn't trust.
- [shared-disk](shared-disk.md): why uploads sometimes collapse on the test machine's disk, and four cures that weren't kept. **Superseded** by [page-cache](page-cache.md), which has a likelier cause.

## Finding rot

- [reading-back](reading-back.md): why every change reads all that is stored, and what that costs at 40 PB.
- [turns](turns.md): reading an eighth back in each change, and following up the rot that it finds.
- [fsck](fsck.md): a job that resumes, and dating every blob's last check without a write for each.
- [a-billion-blobs](a-billion-blobs.md): `fsck` and `fixity` in batches, and an index of the folders in the record of events.
- [scrub](scrub.md): checking a disk in the order of its log, without trusting the log to be whole. **Superseded** by [store](store.md) and [fsck](fsck.md).

## The network

- [transport](transport.md): plain frames over TLS, and what a call, a byte and a connection cost.
- [encoding](encoding.md): messages and records that neighbouring versions can both read.
- [cost-of-a-call](cost-of-a-call.md): the least that a call to a sleeping node can cost, and how near we are.
- [congestion](congestion.md): healing through a link that is swamped.
- [pacing](pacing.md): BBR, the stalls in lone reads, and CUBIC within the cluster.
- [floods](floods.md): one rule for connections that never authenticate, and the memory of unfinished S3 requests.

## Uploads and reads

- [flowing-uploads](flowing-uploads.md): taking the ledger off each stripe's path, waiting through its outages, and several stripes to a call.
- [three-rounds](three-rounds.md): what an upload does after its quorum, what the last stripe's answers carry, and a commit delay that gained nothing. **Partly superseded** by [read-leases](read-leases.md) and [reads-by-name](reads-by-name.md).
- [calls-at-the-peak](calls-at-the-peak.md): where the calm's processors go, and why an upload waited for four pauses.
- [a-fault-at-the-peak](a-fault-at-the-peak.md): what a rack costs when it comes back, and gateways that deliver what it has missed.
- [hashing-once](hashing-once.md): one pass that hashes and encrypts, and what a byte costs with it.
- [bytes](bytes.md): fewer copies, TLS records outside rustls, and why that gained so little.
- [overlap](overlap.md): the timeline of one upload, saving beside MD5, and a review of those records.
- [master-speed](master-speed.md): the profile of a put and a get, helpers for every stripe, and ranges at once.
- [allocator](allocator.md): one allocator for a busy gateway and for thousands of small nodes.
- [read-path](read-path.md): lost rows, one fast stream, and what a read costs.
- [long-reads](long-reads.md): a quick first byte, and several stripes to a call.
- [hedging](hedging.md): when a read stops waiting for a holder.
- [upload-path](upload-path.md): where the time of an upload goes, and what shortened it. **Partly superseded** by [flowing-uploads](flowing-uploads.md) and [hashing-once](hashing-once.md).

## Overload

- [admission](admission.md): admitting by delay, so that a flood slows a cluster and never stops it.
- [slow-is-not-full](slow-is-not-full.md): a wait for slow nodes or the ledger is no reason to refuse uploads.
- [overload-order](overload-order.md): the order of work in an overload, so that some uploads always finish.
- [full-processors](full-processors.md): calls that share a waking, and editors who give way to a change. **Partly superseded** by [pacing-a-change](pacing-a-change.md).
- [overload](overload.md): the first design, a pool of memory for each stage. **Superseded** by [admission](admission.md), though the pools remain.

## Changing the fleet

- [epoch-change](epoch-change.md): the stages of a change that neither refuses uploads nor chases them.
- [planner](planner.md): volumes, and a balanced plan that moves little.
- [health](health.md): telling a sick node from a healthy one, and from a sick network.
- [joining](joining.md): two processes with one name, and a disk that isn't mounted.
- [limits-of-a-detour](limits-of-a-detour.md): why five racks get no detour, and how a rack's silences add up.
- [outages](outages.md): a volume that opens round an outage, and how long a rack is waited for.
- [settings](settings.md): why only the ledger has them, and what changing dead-after does to a running cluster.
- [repair-rate](repair-rate.md): a rate that nobody has to work out, and a scheduler that puts editors first.
- [time-left](time-left.md): estimating when a change will end.
- [pacing-a-change](pacing-a-change.md): spreading a change over the time that crashes would not need, and what it costs the processors.
- [what-a-change-waits-for](what-a-change-waits-for.md): the stages of the slowest uploads in a change, and where its processor time goes. **Partly superseded** by [the-switch](the-switch.md) and [a-change-on-full-processors](a-change-on-full-processors.md).
- [the-switch](the-switch.md): why uploads waited for their mark in a switch's first second, and what shortened that.
- [a-change-on-full-processors](a-change-on-full-processors.md): passes that keep their answers, an even pace, and why no pace meets the bar at the peak.
- [tail-latency](tail-latency.md): how the ledger left a change's slowest uploads, and what priorities would gain. **Superseded** by [what-a-change-waits-for](what-a-change-waits-for.md).
- [change-at-scale](change-at-scale.md): why editors felt a change on 2,000 nodes. **Superseded** by [what-a-change-waits-for](what-a-change-waits-for.md).

## Repair

- [healing](healing.md): one loop for everything that leaves a node lacking slivers.
- [grid-repair](grid-repair.md): why on the grid survivors do the work, and what that needs at 40 PB.
- [sums-at-scale](sums-at-scale.md): a large fleet's repair with fewer dials, and whole machines.
- [slow-helpers](slow-helpers.md): finding the node that holds a rebuild up, and doing without it.
- [storm-control](storm-control.md): rebuilding after many crashes without swamping the survivors.
- [rebuild-order](rebuild-order.md): what a rebuild on 2,000 nodes waited for, and what its calls weigh.
- [gatherer](gatherer.md): why each rebuilder pulls its own symbols.

## The ledger's speed and size

- [ledger](ledger.md): one lock, group commit, and failover. **Partly superseded** by [slow-commits](slow-commits.md) and [reads-by-name](reads-by-name.md).
- [ledger-distance](ledger-distance.md): two round trips for a group of decisions, and noticing a new primary.
- [ledger-rows](ledger-rows.md): a row for each extent, and what a stripe costs under the lock.
- [ledger-tuning](ledger-tuning.md): PostgreSQL's settings by the machine's size.
- [slow-commits](slow-commits.md): why slow commits became an outage, and limits that follow them.
- [reads-by-name](reads-by-name.md): one statement and no lock for a HEAD, and one trip fewer for an edit.
- [control-plane](control-plane.md): deltas of the roll and the fleet, and reconciling 10,000 nodes without the lock.
- [live-sets](live-sets.md): getting 100 MB of live sets to each of 4,000 nodes, and what else fails only at 40 PB.

## The ledger's failover

- [unattended-fleet](unattended-fleet.md): a ledger that fails over, discovery, and the package. **Partly superseded** by [who-may-lead](who-may-lead.md) and [early-failover](early-failover.md).
- [patroni](patroni.md): which Patroni keeps the ledger's commits, and each fault of one machine. **Partly superseded** by [early-failover](early-failover.md), for the times.
- [who-may-lead](who-may-lead.md): which of the ledger's servers may take the lead, and the table of faults.
- [early-failover](early-failover.md): ending a primary's lease in seconds, and taking a sick disk for a failure.
- [unconfirmed-primary](unconfirmed-primary.md): who may lead after a primary that confirmed nothing, and a model check of it.
- [two-sound-machines](two-sound-machines.md): probes that do real work, copies that stay, and a check that somebody always leads.
- [unsafe-ledger](unsafe-ledger.md): refusing a PostgreSQL that may lose commits, bare mount points and plain HTTP.

## A ledger that is lost, or has gone back

- [vouching](vouching.md): no denial and no deletion on a ledger that the nodes haven't vouched for.
- [read-leases](read-leases.md): nine nodes answer for a thousand that the ledger has not gone back.
- [delayed-deletion](delayed-deletion.md): three days in which to notice a ledger that has gone back.
- [record-of-edits](record-of-edits.md): names, holds and tokens that outlive the ledger.
- [outcomes](outcomes.md): whatever an answer promises is in the record, and a test that compares every table after a rebuild.
- [catalog-snapshots](catalog-snapshots.md): a daily copy of the names, locks and tokens on the nodes, so that no backup is needed for them.
- [catching-up](catching-up.md): a ledger that reads only the rows that it lacks, and the fence between two copies.
- [one-history](one-history.md): why a rebuild drops what a stale copy of the ledger wrote, and how it knows.
- [two-ledgers](two-ledgers.md): how a rebuild knows which of two copies of the ledger confirmed an edit.
- [rebuild-gives-up-nothing](rebuild-gives-up-nothing.md): checking a rebuild's result, and giving up without destroying.
- [ledger-rebuild](ledger-rebuild.md): noticing a restored ledger, and rebuilding a lost one. **Partly superseded** by [catching-up](catching-up.md): the scan is now the last resort.
- [mark-replicas](mark-replicas.md): release 0.2.0 kept a large fleet's marks on 4f + 1 shards, and why that was given up. **Superseded** by [read-leases](read-leases.md).

## The order of edits, and clocks

- [order-of-edits](order-of-edits.md): keeping a request that was held up from undoing a later one.
- [overlapping-uploads](overlapping-uploads.md): the upload that began last wins, and both are confirmed.
- [one-place-for-each-write](one-place-for-each-write.md): when copies, retries and held-up calls began, and the refusals that this costs.
- [one-call-for-a-file](one-call-for-a-file.md): making `put` take effect once, whichever requests it takes.
- [date-vote](date-vote.md): how machines vote on the date, and what each use of it does in doubt.
- [pause-vote](pause-vote.md): how machines vote on whether a gateway was paused.

## Deleting, undoing and versions

- [deletion](deletion.md): deleting blobs that several editors may share.
- [undo](undo.md): one path for edits, and keeping what is deleted or overwritten.
- [what-a-key-showed](what-a-key-showed.md): which version `undelete` brings back, and why a second run changes nothing.
- [grace-pauses](grace-pauses.md): when a grace stands still.
- [versioning](versioning.md): S3's versions and locks, and replaying them.
- [expiry](expiry.md): rules that delete current objects, and what counts as their age.

## S3, the commands and the pages

- [s3](s3.md): objects as names for blobs, and parts as owners of stripes.
- [sdks](sdks.md): reading by the part, headers in links, CORS and forms.
- [s3-hosts](s3-hosts.md): buckets by host name, and why an unknown host is refused.
- [request-xml](request-xml.md): one schema for the XML of requests, and the SDKs that were tried.
- [folders](folders.md): names for the command line, and sending many files at once.
- [deliveries](deliveries.md): posting events, hash lists, and a folder's ZIP.
- [editors-page](editors-page.md): the editors' page, and resuming with nothing kept in the browser.
- [console](console.md): the console, and looking after a fleet.
- [visibility](visibility.md): a bounded log, request IDs, readiness without traffic, and dead gateways.
- [local-clusters](local-clusters.md): many clusters, and large ones, on one machine.

## A second site

- [mirror](mirror.md): a second site that follows events, and deletes only on their evidence. **Partly superseded** by [mirror-safety](mirror-safety.md) and [mirror-conflicts](mirror-conflicts.md).
- [mirror-safety](mirror-safety.md): why a copy is never the worse for its original.
- [mirror-conflicts](mirror-conflicts.md): what a mirror may undo at the copy. **Superseded** by [mirror-provenance](mirror-provenance.md).
- [mirror-provenance](mirror-provenance.md): a mirror records where its edits came from, and replaces only what its source has had.
- [whole-mirror](whole-mirror.md): every bucket, with tokens that merge as in a rebuild.

## Secrets, rights and audits

- [node-secrets](node-secrets.md): a secret for each node, how it ends, and why a node can't make up a mark.
- [encryption](encryption.md): the data keys, why they outlast the ledger and the nodes, and the format of an encrypted stripe.
- [plain-blobs](plain-blobs.md): counting and rewriting what was stored before that, and which disks to erase.
- [events-and-scopes](events-and-scopes.md): the record of who did what, and tokens with limits.
- [rights](rights.md): groups and edits of tokens, and how taking a right away travels as a revocation.
- [credentials-in-the-ledger](credentials-in-the-ledger.md): the link, the network, the session and the expiry are checked in each edit's transaction.
- [sign-on](sign-on.md): people from an issuer of OpenID Connect, and sessions that are stored nowhere.
- [usage](usage.md): counting rows as they change, and what a quota limits.
- [record-of-reads](record-of-reads.md): who fetched what, in batches that gateways keep and send again.

## Upgrades

- [rolling-upgrades](rolling-upgrades.md): two versions in one cluster, how that is tested, and the pins.
- [upgrade](upgrade.md): opening the clusters that earlier builds wrote, and what 8a78b3d5 fixed.
- [dropping-0.2.0](dropping-0.2.0.md): the oldest version is 12, and what an older ledger still needs.

## How it is tested

- [model-check](model-check.md): searching the interleavings of the epoch's state machine.
- [simulation](simulation.md): the whole cluster in virtual time, what it found, and how soon it finds planted bugs.
- [drills](drills.md): every run of faults under load, and what it found.
- [test-kit](test-kit.md): one driver and one judge in place of three and two, and where each old check went.
- [fuzzing](fuzzing.md): hostile input, late calls and hung disks.
- [reliable-ci](reliable-ci.md): a plan that goes by CPU pressure, and the causes of the tests that failed by chance.
- [changed-tests](changed-tests.md): the tests that the first fixes after 0.3.0 have left weaker.
- [tidying-0.2](tidying-0.2.md): the circle of imports in healing, new names, and what was and was not needless.
- [ci](ci.md): where the tests' time goes, which run together, and what the build compiles many times. **Superseded** by [reliable-ci](reliable-ci.md).
- [independent-check](independent-check.md): the promises, checked by a program that was written without reading the code. **Superseded** by [test-kit](test-kit.md).

## Independent checks

- [promise-checks](promise-checks.md): each run of that kind of check since 6b9345b, with its commit, seed and result.
- [promise-check-additions](promise-check-additions.md): failing syncs, cuts during collection and releases, and what they found.
- [repro-runs](repro-runs.md): each run of the old bugs' scripts after later fixes, and what was not run.
- [attacks-on-version-13](attacks-on-version-13.md): what independent tests found in the new order of uploads, the mirror and catching up.
- [attacks-on-keys-and-rights](attacks-on-keys-and-rights.md): what an independent test tried on the keys, rights, quotas, sign-on, the rewrite and expiry.
- [attacks-on-the-upload-path](attacks-on-the-upload-path.md): what an independent test found in late certification, detours and read leases.
- [attacks-on-the-last-changes](attacks-on-the-last-changes.md): what an independent test tried on the ledger's batches, shared extents, handing edits on, the switch and kept answers.
- [operators-trials](operators-trials.md): those faults again, a rolling upgrade from 0.2.0 and back, and nodes that fail in a rebuild.
- [changed-tests](changed-tests.md): whether eight tests that fixes changed were wrong before, and are as strict now.
- [loosened-tests](loosened-tests.md): a verdict on each test and promise that was loosened, and what restores it.
- [limits](limits.md): an attempt to refute each proof that no server could do better, and those that stand.

## The manual

- [manual](manual.md): shortening the manual, and where its details went.
- [first-use](first-use.md): the manual and the package, tried by a model that had not seen the project.
- [new-operator](new-operator.md): the documents, followed from a fresh clone, and what got in the way. **Superseded** by [first-use](first-use.md).
- [contradictions](contradictions.md): a verdict on each contradiction, misleading sentence and missing limit in the manual of 0.2.0.
- [weakenings](weakenings.md): a verdict on each weakened promise of 0.2.0, and on each exception that admits a loss, a wrong answer or a leak.
- [promises](promises.md): where the documents of d0dc5ecb contradicted each other or had grown weaker, and what became of each.

## Figures on one machine

- [figures-0.3](figures-0.3.md): every timed run of the release, beside 8a78b3d5 and the bars.
- [after-the-redesigns](after-the-redesigns.md): the main job timed with the new upload path, pacing, leases and encryption. **Superseded** by [figures-0.3](figures-0.3.md).
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since 6b9345b cost, as measured.
- [benchmarks-ledger](benchmarks-ledger.md): keeping the books of 40 PB, without its bytes.
- [sizing](sizing.md): the measurements and the arithmetic behind the sizes for 40 PB, and what could make them wrong.
- [release-figures](release-figures.md): the timing of 0.2.0 beside b7cba580, Ceph and MinIO, and the bars that it misses. **Superseded** by [figures-0.3](figures-0.3.md).
- [change-figures](change-figures.md): an earlier timing of changes, lone requests, hard disks and the peak beside MinIO, and the bars that they miss. **Superseded** by [figures-0.3](figures-0.3.md).
- [fleet-figures](fleet-figures.md): an earlier timing of requests and changes on 1,000 and 2,000 nodes, and why time slices for repair stay out. **Superseded** by [figures-0.3](figures-0.3.md).
- [fixed-cost-figures](fixed-cost-figures.md): what the cuts to a request's fixed cost gained on 1,000 and 2,000 nodes, and the bars that they miss. **Superseded** by [figures-0.3](figures-0.3.md).
- [benchmarks-0.1](benchmarks-0.1.md): every run of release 0.1, beside Ceph and the first working version. **Superseded** by [figures-0.3](figures-0.3.md).
- [benchmarks-earlier](benchmarks-earlier.md): every timed run before those. **Superseded** by [figures-0.3](figures-0.3.md).

## Figures on separate machines

- [a-thousand-machines](a-thousand-machines.md): the brief's test on the 500 that could be had, and why it missed its bars.
- [redesigns-on-machines](redesigns-on-machines.md): power cuts, silent machines and the same change, after the redesigns. **Partly superseded** by [a-thousand-machines](a-thousand-machines.md), for the change.
- [where-time-goes](where-time-goes.md): a change on 500 machines, phase by phase, beside its limit.
- [real-machines](real-machines.md): what broke under power cuts, silent peers and a real network.
- [separate-machines](separate-machines.md): the questions about 0.2 that one machine can't answer, and the runs that did. **Superseded** by [redesigns-on-machines](redesigns-on-machines.md).
- [benchmarks-machines](benchmarks-machines.md): every run on separate machines, up to 250. **Superseded** by [redesigns-on-machines](redesigns-on-machines.md).

## Old words

The older pages use words that the code has since dropped for the standard ones.

| then | now | then | now |
| --- | --- | --- | --- |
| tick | commit number | stock; sweep | live set; garbage collection |
| witness | high-water mark, or a node that stores it | wants, owed | missing set |
| panel | replica set | atlas; survey | availability map; inventory query |
| trust | rollback check | salvage; across | full decode; degraded read |
| census | liveness | rota; a helper's moment | schedule; time slot |
| rounds; mirror | reconcile loop; ledger cache | courier; intake | batcher; repair scheduler |
| dialogue; fact | statement batch; prefetched read | repute | peer health |
| `Once`; receipt | idempotent request; idempotency key | on order | reserved |
| `Keep` | commit a blob | pace; slack | congestion control; timeout allowance |
| keeper (of a blob); standing | reference; a blob's references | patience | timeout, deadline |
| keeper (of a slice) | previous holder | refusal; denial | RPC error; catalog error |
| seat; duties | assignment; a node's assignments | setback | retry reason |
| orders (to a node) | heartbeat response | room | memory permit |
| order (an operator's) | command | crew; parcel | thread pool; the body of a `Put` |
| standing (of a node) | local state | twin; fate | duplicate; dedup decision |
| rest | maintenance; the scrubber's pause | folder | directory, data directory |
| outlook; hindrance | ETA; blocker | stocktake | inventory scan |
| charter; upkeep | cluster parameters; settings | clerks; blow | catalog workload; fault |
| rebuild (the ledger) | ledger recovery | act; doctor | scenario; mutation test |
