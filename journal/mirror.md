# A second site

**The problem.** One cluster is one site. The tools that could keep a copy go by listings, and have [emptied](bugs/tools-6.md) or [overwritten](bugs/tools-5.md) the last good copy of a lost master. None copies versions.

**The choice.** `mirror` is a client of both clusters. It compares every key once, and then those that events name. An event only says where to look: the [plan](../crates/shardtide/src/mirror/plan.rs) for a key is a pure function of both clusters' versions now.
So a crash, a repeated event and a lost checkpoint are all the same case. The second site hashes what it is sent, and gives no name to other bytes.

None of the options was built or timed. They were judged by their failures.

| question | chosen | rejected |
| --- | --- | --- |
| what to do with an event | look at the key | replay it. The bytes may have gone by then, and a repeat would add a version |
| which versions are the same | those with the same content ID, headers and metadata, in the same order | the same version IDs, as in S3. A writer could then choose an ID, and so reach a locked version or one that stays current for ever. Or the original's ID in the metadata, which changes the object and may pass its 2 KiB |
| when to delete, with `--delete` | the original lacks it, **and** an event says that these bytes left this key | the original lacks it. A rebuild with no backup forgets names that are over 30 days old, which is when the copy is needed |
| where the checkpoint is | a file, named after both buckets' *generations*, which change with a rebuild or a new bucket | nowhere, so that each start compares 40 million keys. Or an object in the copy, which would then differ |
| a key that fails | it is kept in the checkpoint, and tried every 10 s | stopping at it, so that one lost master holds up all others |
| a lost answer | the tries of a write share an ID, and take effect once | a second version |

**What it costs.** Versions have other IDs in the copy. They can only be added at the end, so if an old one is missing, all after it are added again, though no bytes are sent twice.
Without `--delete`, a version that becomes current again is added again. Each event for a key reads all of its versions, so one with thousands is slow.
Without versioning, a value that is replaced before the mirror looks is never copied.

**A wrong guess.** The lag first counted from the process's start, so a mirror that kept restarting would have seemed close behind. It is now infinite until a time is known at which the copy was in step.

That design still harmed its copy in five ways. [A later page](mirror-safety.md) has what was added.

**Tests.** `mirror::` in the cluster tests, and a check of the plan on every pair of histories of up to four versions. It has not been run over a long or slow line.
