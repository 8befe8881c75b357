# What no server can do

**The problem.** Several open bugs had a proof that no server could do better. [S6's](overlapping-uploads.md) was wrong, so a model that wrote none of them tried to refute the rest.
It read the proofs and the code, and **ran nothing**. The designs here are untried.

**The test of a proof.** It needs two runs in which the server sees the same, and no one answer that is right in both. A 503 is an answer too. Where it would do for both runs, the cost of that refusal may be a reason to leave a bug open, but doesn't make it a limit.

Those that stand are in [the guarantees](../docs/guarantees.md#what-no-server-can-do).

## Limits

| | one run | the other | the exact condition |
| --- | --- | --- | --- |
| [tools-11](bugs/tools-11.md) | A delete's answer is lost, another client puts, and the retry comes | The answer arrives, another client puts, and the first deletes again, as with a lock file | The client marks no tries, and signs its retry anew |
| [last-second](bugs/last-second.md) | The disks are sound | They fail just after their last answers | A stripe loses more than it can spare, which is beyond f, between its holders' last answers and the certificate |
| [A3](bugs/A3.md) | A cluster was off, and has lost 2f shards. It must give 404 for an unknown ID | A switch and uploads went on without these nodes, and the ledger was restored from before that | The holders of n − 2f shards missed the switch or have been wiped, and nothing that remembers it is heard |
| [store-11](bugs/store-11.md) | A block is sound | It has been zeroed | The disk reports no error, and nobody has read the block since |
| [control-key](bugs/control-key.md) | One run is enough: XML 1.0 has no spelling for the character | | Such a key is stored, and is listed without `encoding-type=url` |
| [s5cmd](bugs/tools-6.md) | One run is enough: it deletes on an event that no gateway takes part in | | It is interrupted while it lists, or no gateway answers. A balancer's own 503 counts |
| [symbolic links](bugs/folder-1.md) | A folder has a link | It has none | The browser gives the page the same entries, as Chromium and Firefox do |

What was tried against them:

- **tools-11.** A gateway can often see that a client hung up before its answer. But that client may have given up, and may then call again. A refusal for a while only puts off a retry that goes on for longer, and a refusal for good ends lock files. A redirect to an address with an ID fails, since a retry goes to the first address.
- **last-second.** Asking the holders after the commit would shorten the gap when the ledger stalls, and reading back then would pass the test. Some answer is always the last.
- **A3.** A witness outside the nodes, such as etcd, can be restored or lost with the ledger. Asking an operator after every restore hands the same guess to a person. Refusing uploads while the old committee is away breaks promise 8.
- **store-11.** A file system with checksums also finds it only by reading. More probes would pass the test, and leave the gap. Promise 9 claims only what was true at `last_checked`.
- **control-key.** Refusing such keys would prevent it, but then a bucket that S3 has taken couldn't be moved in. The client fails aloud.
- **s5cmd.** Failing its listing in other ways [was measured](bugs/tools-6.md). Its silent wait in an outage does invite the Ctrl-C that deletes.

## Limits that are narrower than was claimed

**[deep-2](bugs/deep-2.md).** The runs: a machine with n − f shards is paused with its clocks while a delete waits in its socket, or the other machines have failed and the delete is new.
They look alike only if **no process on another machine is heard**. The vote asks only nodes. If the later master came through a gateway on another machine, that gateway's clock has leapt, and it has just spoken to this machine.
That part is a bug. *Better:* let gateways and coordinators on other machines vote on a pause, as they already give [a second clock for a read](bugs/deep-3b.md). The test has only nodes, so it shows the limit.

**[late-call](bugs/late-call.md).** The runs: a put is held up before a gateway, or it comes from a slow clock. The proof says that the second must be carried out, but it may be asked to try again.
So where the signature is clearly older than that of the value it would replace, it is a bug, and that is the case which the test shows.
*Better:* hold a 503 for 2 s if a signature is over 8 s old and would displace a value that was signed later. Let a retry pass that was signed at least 2 s later, and came later by as much. Tries that were held up together fail that.
It costs a slow clock one retry, and locks out one whose client doesn't sign anew from keys that others have just written.
The limit is a request **whose date says nothing**: a link, plain HTTP without `Shardtide-Since`, or a clock that is fast by as much as the delay. It is then byte for byte a new one. No test shows that.

**[recovery-8b](bugs/recovery-8b.md).** The runs: the ledger has lost a revocation, or there never was one. The gateway never saw it, and hears none of the nodes that did.
It stands for `status`, and for blobs that are served from memory, since ordinary tokens must have those in any outage. It is not proved for two cases:

- An operator's commands must work with every node down, but needn't work *for a token*. *Better:* until a node has been heard, take a command that changes anything only with the join secret, which no ledger can revoke. It costs fetching that secret in an emergency. As it is, a revoked admin can give `--trust-ledger`.
- A gateway waits once, for a second. Nodes that answer later are not unheard, but the token works until they do.

## Bugs

| | why the proof fails | a design that does better | its cost |
| --- | --- | --- | --- |
| [fourth-1b](bugs/fourth-1b.md) | It assumes that the server answers at once, so that one client can make three calls with one date | Hold the answer for 1 s when a token edits a key a second time with one old date. That client's next call has a later date, so a repeated old signature can be refused | A second for a slow clock. Its parallel calls can get 503 |
| [keys-1](bugs/keys-1.md) | The two tries are alike, but 503 is right for both, and [late-retry](bugs/late-retry.md) already gives it | Give `Verdict::Repeat` only while the key is as that call left it | Any SDK whose answer was lost gets 503 if the key has changed. So do it only for the C++ SDK's `User-Agent`, or a token that has reused an ID |
| s5cmd with a token that has ended | The gateway answers, and can tell that from a wrong key | Give it the empty pages too | It hangs, and deletes if it is then interrupted. So little is gained |
| other releases of s5cmd | They are only not recognised | Add their SDKs' versions | Other programs with those versions wait too |
| [echo-2](bugs/echo-2.md), if 0.2.0's grace was lengthened | What it forgot is on no record, but a refusal is right in both runs | If the events show a shorter grace, count that. Or refuse `--since` any date before the upgrade | Some kept versions are out of that flag's reach, for one grace |
| the mirror undoes a deletion at the copy, and takes an editor's tags with the bytes | The copy's events say who did it. These are [choices](mirror-conflicts.md#left) | Fail that key, as for an overwrite | A copy no longer mends itself |
| an editor who has the mirror's token passes for it | The mirror could mark its own writes | A field in the event | A new stored field |

## The tests in release 0.3

Each shows a case of [what no server can do](../docs/guarantees.md#what-no-server-can-do), and is expected to fail.

| no server can | test |
| --- | --- |
| Tell an unmarked retry from a new call | `a_retry_with_no_id_does_not_take_effect_again` |
| Tell that a request was held up on its way, if it has no true date | none |
| Notice a pause with no other clock | `a_machine_that_is_enough_alone_does_not_hide_its_own_pause` |
| Know that disks failed just after their last answer | `an_upload_that_is_lost_just_before_its_commit_is_not_certified` |
| Find rot without reading it | `slivers_at_the_zeroed_end_of_a_segment_are_not_claimed` |
| Notice a restore that no running process can show | `nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads` |
| Know of a revocation that the ledger has lost, without the nodes | none |
| Put a control character in XML | `a_strict_parser_reads_a_listing_whose_key_has_a_control_character` |
| Stop `s5cmd sync --delete` from deleting local files | none |
| See a folder's symbolic links from a browser | `a_dropped_folders_symbolic_link_is_saved_or_counted_as_not_saved` |
