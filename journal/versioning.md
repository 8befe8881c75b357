# Versioning and Object Lock

**The problem.** [Undo](undo.md) lasts a week. An archive also wants old cuts kept until it says otherwise, and masters that not even an admin's stolen token can remove.
The options below were weighed by reading, and only the chosen ones were built.

## Where versions live

| option | why, or why not |
| --- | --- |
| in the table of hidden versions, as that had planned | a list of versions would step over all that were removed in the last week, and a blob's references would need a filter that can be forgotten |
| every version in one table, and `objects` as its index | a second row for every upload, and a migration of every object |
| **the current object in `objects`, and the rest in `kept_versions`** | chosen. A bucket without versioning writes what it did before. A list of versions walks both tables in one statement |

## The replay

It runs again over rows that the backup has. A stack of versions ("push", "pop") can't be replayed so. A key therefore has a *set* of versions, ordered by ID, and each outcome adds, changes or removes one by its ID.
The old outcomes are then just about the null version, so there is one mechanism for all buckets.

- **A version that is covered is hidden too.** Otherwise `undelete` and the alert would see nothing after `aws s3 rm --recursive` in a bucket with versioning. The outcome names the covered version, since a replay may find another on top.
- **A change of lock has the whole version, and the lock that it replaced.** A removal has the lock that it saw. If a replay of two histories finds another lock than that, the stronger stays.
  To check every removal against the lock instead would bring back what an admin had rightly bypassed. A change of tags has only the ID, so it revives nothing.
- A locked null version that another history overwrites goes by its own ID from then on.
- The first pass, which finds the blobs that must be recovered, copies a key's versions from the backup when a row first names it. It doesn't weigh locks. So a version that only the merge of two histories saves is reported as lost, if it is, after the rebuild's consent and not before.

## Clocks

A retention has its date, its length, and the ledger's time at which it was set. The first draft took the length by the coordinator's clock, so one that was fast made it zero, and then ended the lock alone. It now goes by the gateway's middle one of three clocks.
With no backup the ledger's clock begins at zero, which would lengthen a lock by the cluster's age, so a replay moves that time back to the present.
Lifecycle rules go by the ledger's clock alone, and take only the time of day from the wall. An upload has no beginning on that clock, so its days count from its last part, which is never sooner than in S3.

## Roles

A writer could turn Object Lock off by deleting an empty bucket and making it again, or defeat a legal hold by lifting it. Both take an admin. A bucket's settings come back with it after an `undelete`.

## Checks and figures

With the replay of tags taken out, the property test failed, and with the merging of locks, so did the test of two histories.
The simulator's first failure, at seed 3, was its own: the workload dated a lock by the real clock, which is not the simulated one.

`scripts/measure-undelete DIR --versioning`, in the dev profile, with SQLite and 4 nodes on a disk in memory. Its 4 cores also ran builds and tests, so these are upper bounds.

| | |
| --- | --- |
| listing 100 keys among 100,000 noncurrent versions and as many markers, median of 200 | 17.9 ms |
| the same with none, taken alternately | 18.0 ms |
| undelete of 10,000 objects, 18 times in two runs | 6.0 to 22.1 s |

A put reads two more rows than it did, with the others. Upload p99, peak throughput and the time of a rebuild were not compared.

## An independent review

It was read for ways to lose a locked or current version, and each lead was tried.

| found | fix |
| --- | --- |
| **Whoever had a link for a put, as boto3 makes by default, could add `&legal-hold` or `&retention`,** which version 2 doesn't sign. With an admin's link that lifted a hold, and locked the version until 2120 | a version 2 link may have only the subresources that it signs |
| **A version 2 link to one version, with a `response-` header, gave the current version too.** Values are signed unescaped, so `%26versionId%3D…` at the end of the header's value keeps the signature | a signed value may not contain `&` and a signed parameter's name |
| A merge of a short lock for compliance and a long one for governance gave a long one for compliance | the retention keeps both dates. To keep only the first lock would have broken the second's promise |
| After `--abandon-edits` the backup's lifecycle rules ran on, though the gap may have had a legal hold, or the rule's withdrawal | a rebuild that lacks edits disables the rules, as it drops tokens |
| With two histories, a lock on a null version hid the put that had replaced it in the other | the locked one goes by its own ID |
| A bucket's *default* retention was still dated by one coordinator. One that was 3,000 days fast locked a version for 3,002 days, for compliance | each edit carries the cluster's date |
| `<Filter>drafts/</Filter>` was taken for the whole bucket | it is refused |
| A completion that took over 2 s had no version ID | with versioning it waits 20 s more. To draw the ID beforehand would put the version under any put that came meanwhile |

Nothing came of these: a null version as a page's marker, scopes on each operation, a key that contains `?versionId=`, dates beyond the year 9999 or in another zone, 1.3 MB of rules, and forty versions of one key edited at once.

## Left open

- A locked blob that is lost can't be written off. A blob also counts as lost while its nodes are only off, so such a command would let an admin destroy a locked master. It needs a better proof of loss first.
- A late try with no call ID that writes the value which its key has is still carried out. With versioning that adds a second version or marker of the same value, as in S3.
- Rules are applied by a walk through all of a bucket's noncurrent versions, by every coordinator, whatever their prefixes.

## Finer points in release 0.3

- `undelete` brings a value back as a new version. A token that was made before version 12 has no limit on its locks in a bucket with no default.
- Only an admin can make a new bucket with the name of a deleted one that had Object Lock, until its grace is over.
- A default lock runs from each put, and its years are the calendar's. So an `add` token's put of the same bytes makes a new version, unless the current one has that lock to within an hour, as after a retry.
- A lock ends when both the date and the ledger's clock say so. The ledger's stands still in an outage, and a rebuild sets it back to the backup's, so a lock lasts that much longer than its date.
- A locked version that is [lost](../docs/operating.md#a-lost-blob) can't be deleted either. Until its bytes are uploaded again, under any name, `maintenance` is refused, and the nodes that may have a part of it don't retire.
- A delete marker that `Expiration` leaves takes a rule of its own. Delete markers don't count among `NewerNoncurrentVersions`. S3 counts an unfinished upload's days from its beginning, and we count them from its last part. `retention --abandon-after` still applies.
- No version is removed while no gateway runs to check the date.
- A rebuild adds the age of its backup to the days, and a large expiry sets off [the alert](../docs/undelete.md#the-alert).
- A rule with stray text, an attribute or an unknown element gets `MalformedXML`. There is no event hold.
- If two copies of the ledger ran at once, a version keeps the locks of both, each until its own date. S3 shows one for compliance while that lasts.
- After `--abandon-edits`, names may be lost. Those blobs are kept by ID, and a bucket's default and rules may have to be set again. An old version that was locked later may then be its key's current one.
- A version is dated by the beginning of its upload. A delete marker that came during that upload is listed with a date just before it, so that a key's dates are in order.
- When the current version is removed, the key's date doesn't go back: it becomes up to a second later than the removed one's. So it does after a delete marker that is over 31 days old, or older than a rebuild. By its ID, and in a listing of versions, the version that comes back keeps its own date.
- `stat` and `fsck` name a noncurrent version as `BUCKET/KEY?versionId=ID`.
- A new bucket's tags are set just after it is made, so a request that fails may leave it without them.
