# The weakened promises and the exceptions of 0.2.0

An independent reading of a807bacb found 34 promises that were weaker than before or than the brief, and 56 exceptions that admit a loss, a wrong answer or a leak. The numbers are theirs. [Another page](contradictions.md) has 2.23 to 2.25.

**The verdicts are a model's, from the manual, `tests/promises.toml` and [the table of bugs](bugs/README.md).** Nothing was run for them.

- **Fixed:** the product has changed. The bug's page names the test.
- **Open:** the product is at fault, and the bug is a [known issue](../README.md#known-issues).
- **Stays:** the behaviour is unchanged, for the reason given. That is no fix.

## Weaker promises

| | what | verdict |
| --- | --- | --- |
| 2.1, 2.2 | A rolling restart leaves the ledger out. `--finish` may miss a gateway | **Fixed:** promise 18 covers the ledger's machines, if the primary is handed over first. `--finish` is refused while any running process is older. |
| 2.3, 2.4 | A change is late on shared processors or links | **Open:** C5, change-5b. Promise 11 keeps that sentence until they are gone. |
| 2.5 | A handoff copies more than its plan | **Fixed:** stress-7. |
| 2.6 | Only nodes in certain racks get a full fleet out | **Open:** racks-full. |
| 2.7 | A paused machine's request undoes a later edit | **Fixed:** commit-1 and 2. **Open** if one machine has n − f shards: deep-2. |
| 2.8 | The bound counts seeks | **Stays.** They are work that is really done. |
| 2.9 | Three bugs of rebuilding | **Open:** blank-1b, short-spare, B4. |
| 2.10 | An older single put wins | **Open,** and listed again: tools-1, S6. |
| 2.11 | Exceptions for scopes and the page | **Open:** scopes-1, folder-1. |
| 2.12, 2.13, 4.21 | Turns make promise 14 probable, and the bound depend on rot | **Stays.** The default is one turn, and the guarantees give the odds of more. |
| 2.14, 2.31 | The grid rebuilds from 4 to 11 times a sliver's size | **Stays.** It is a property of the code, which promise 15 states. Red Stuff can be chosen. |
| 2.15 | A large fleet keeps its marks on 4f + 1 shards | **Fixed:** stripes-5 gave the narrow set up. |
| 2.16 | Under 32 clients can be refused once one gives up | **Stays.** A client that gives up shows that the wait is already too long. |
| 2.17, 2.18 | A node that lost its marks or its index knows less | **Stays.** Such a node has failed, and is one of f. |
| 2.19 | A read ignores unknown headers and a malformed range | **Stays.** So does S3, and clients count on it. |
| 2.20, 2.21, 2.33 | Aims and figures of speed and scale | **Stays.** They are measurements, and no promise. |
| 2.22 | b7cba580 needs a full stop | **Stays** for that version. A fleet rolls from a807bacb. |
| 2.26 | f is counted until the next change has finished | **Stays.** Until then the outgoing committee has the only copies. `status` shows the present margin. |
| 2.27 | The ledger must keep its commits | **Stays.** The packaged ledger's losses are **fixed** (failover-1, 2, 8, lead-1). See also short-wal. |
| 2.28, 4.37 | A download or a completion fails after its 200 | **Stays.** HTTP sends the status first. The alternative is to read a whole master before sending a byte. |
| 2.29, 4.29 | 404 after a restore, far beyond f | **Open:** A3. |
| 2.30 | The bound's conditions | **Stays** for hardware that can't sustain the rate, and for outages of the ledger. The rest is C5. |
| 2.32 | The archive's example has a bound of 9.2 days | **Stays.** sizing.md gives the fill at which a week is promised. |
| 2.34 | The cluster signs the certificate | **Stays.** The promises assume that nodes and gateways don't lie. |

## Losses

| | what | verdict |
| --- | --- | --- |
| 4.1 to 4.4 | A retry, a held-up call or an older put replaces a later write | **Open:** tools-11, late-call, fourth-1b, tools-1. |
| 4.5 | The page leaves out links | **Open:** folder-1. |
| 4.6 | `s5cmd sync --delete` | **Fixed** while a gateway answers: tools-6. |
| 4.7 | rclone's `crypt` empties a folder | **Fixed:** editor-10. |
| 4.8 | A job that mirrors destroys the last good copy | **Fixed** for `shardtide mirror`: sites-1 to 4, moving-1. `-rescue` **stays:** it must be asked for. |
| 4.9, 4.10 | `mirror` passes on overwrites and past deletions, and overwrites work at the second site | **Stays.** That is what it is asked to do, and the copy's grace period keeps what it replaces. |
| 4.11, 4.44 | A prefix is a plain one. `undelete` reverts overwrites | **Stays.** Prefixes are S3's. `undelete` names all that it displaces, and asks. |
| 4.12 | `get -r` and `put --to` overwrite | **Stays,** as for any tool that copies. Replacing a file of another name is **fixed:** moving-7 to 9. |
| 4.13 | An admin ends the grace of an upgraded cluster | **Fixed:** tokens-6. |
| 4.14 | Edits of over 30 days are lost with no backup | **Open:** old-backup. |
| 4.15, 4.19, 4.22, 4.52 | Flags that give up data or a check | **Stays.** Each must be passed. A healthy fleet that is asked for one is **open:** blank-1b, upgrading-3. |
| 4.16 | A rebuild loses uploads in progress | **Stays.** They have no certificate. |
| 4.17 | Asynchronous replication behind one address | **Open:** one-address. |
| 4.18 | Nodes obey a ledger that has gone back unnoticed for three days | **Stays.** Within f it is noticed, and nothing is deleted. |
| 4.20 | An empty ledger with every node down founds a second cluster | **Stays.** Nothing that runs then knows of the first. ledger.md says how to keep both. |
| 4.23 | A copy is released to a successor whose fault has yet to show | **Stays.** That successor is one of f. |
| 4.24 | One rack can be beyond f | **Stays.** No placement helps with under n/f racks, and `status` warns. |
| 4.25 | A bare node fills an empty mount point | **Stays.** A packaged node waits for its mount. A bare one can't tell a folder from a missing disk. |
| 4.26 | A local cluster replaces no node unasked | **Stays.** It is for trials. |
| 4.27 | A lying node | **Open:** F1c. |
| 4.28 | Any uploader locks for 100 years | **Fixed:** tokens-7. |

## Wrong answers

| | what | verdict |
| --- | --- | --- |
| 4.30 | Two ledgers both confirm, beyond f | **Stays.** Their quorums then need not meet. |
| 4.31 | A coordinator works on half a restore | **Stays.** Not tried. |
| 4.32 | The margin is too high | **Open:** store-11, A6. |
| 4.33 | Flash never heals | **Fixed:** ruin-4. See also spindle-2. A disk that keeps losing a little was not tried. |
| 4.34 | 503 for a request that took effect | **Stays:** promise 20 allows it. A proxy's repeat is **open:** order-6. |
| 4.35, 4.36 | A reused ID, and a retry across a rebuild | **Open:** keys-1, late-retry. |
| 4.38, 4.39 | A rebuild revives deleted blobs, or calls them lost | **Open:** B4, upgrading-3. |
| 4.40 | Events after two ledgers, or a retry | **Fixed** for a put that made two: tally-1. The rest **stays,** as 4.30. |
| 4.41 | A link gives what has the name by then | **Stays.** It is S3's link to a key. With versioning it names the version. |

## Leaks

| | what | verdict |
| --- | --- | --- |
| 4.42 | A version 2 link lists the bucket | **Fixed:** tokens-5. |
| 4.43 | A scoped token learns of stored bytes | **Open:** scopes-1. |
| 4.45 | A revoked token still works | **Open:** recovery-8b. |
| 4.46 | A deleted blob is served for a second | **Open:** A10. |
| 4.47 | Any node reads every blob. Disks are plain | **Open:** node-reads-all. security.md says how to encrypt the disks. |
| 4.48 to 4.50 | Secrets that outlive their machines | **Stays.** Any node's can be ended (week-1). The join secret can only be changed. |
| 4.51 | Tokens in the clear | **Fixed:** tokens-9. |
| 4.53, 4.54 | Open metrics. A token for each `fleet env` | **Stays.** The manual says both. |
| 4.55 | A key runs as a formula | **Fixed:** csv-formula. |
| 4.56 | The access log drops lines | **Stays.** Waiting for it would freeze the gateway (specs-1). A metric counts them. |
