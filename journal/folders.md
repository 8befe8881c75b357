# Folders, with names, at speed

**The problem.** `put -r` forgot names, and sent one file at a time: 30 s for 1,000 frames and 57 s for 3,000 sidecars, where s5cmd took 6.4 and 7.9 (b7cba580, Red Stuff).
[folders.md](#figures-before-release-02) has the figures now.

**Names go through the HTTP API.** To speak S3, the commands would need a second address, a signer, and a `HEAD` for each content ID, and HTTP libraries resolve a key's `..`. Its uploads in parts can't be found again by their content, either.
So the gateway has the same objects in JSON. One of over 24 MB gets no MD5, which takes 2 s of a core for each GB, and has an ETag in the form of an upload in parts.

| change | what it gains by itself |
| --- | --- |
| 256 files at once, reported in order | most of the gain. It was not timed alone |
| edits share `GET /v1/since`, if they were waiting when it was asked | 55 requests for 2,000 sidecars, where there were 2,000. Each is a transaction of its own, and on a busy machine 148 of the 185 requests in flight were those. A stamp from *before* an edit began would refuse the second of two edits of one key |
| one gateway for a whole command | no probe before each request |
| a window of bytes, from 8 to 384 MB, that shrinks when a request takes over 4 s | it replaces the count of parts. With a fixed count, a slow line would have confirmed nothing when it is interrupted |
| up to 16 threads hash a file | by arithmetic, about 1 s of each of `put`'s two passes over 4 GB |
| `get` writes on another thread, and hashes only from the disk | one pass fewer. Not timed alone |
| the list of files is sorted and kept in temporary files | 25, 27 and 29 MB for 3,000, 30,000 and 300,000 files, with no gateway to answer |

**What is missed.** A folder with `--to` takes 10 to 20% longer than s5cmd, and frames without it 7% longer. Both tools wait for the cluster, whose nodes spend 15 to 25 ms on a sidecar where `put` spends 0.6.
The gap has not been traced. `put` also lists first, asks whether the cluster has each frame, opens its window gradually, and reads every file again at the end.

One `get` reaches a quarter of the peak, where the bar is half. It is one stream, which `curl` takes 3.1 to 3.5 s to throw away. `dd` takes 1.8 s to write so much to tmpfs, and the bar is 1.9 s, so no change to the network alone would meet it.
s5cmd's five ranges take 2.7 s. Ranges were [built later](master-speed.md). They must still be written in order, since a partial file's length is how `get` resumes, so an interruption would lose those that were ahead.

**A wrong guess.** A last look at each file was to notice two keys that a card takes for one name. On exFAT through FUSE it once passed, presumably on cached bytes. Now the folder's listing decides.
That driver also crashed when both files were renamed at once; `get` then fails.

## Figures before release 0.2

In seconds: the median of three runs, and their range. They are of 9489a7ed with `--profile quick`, on 20 nodes and one gateway, with the cluster and the files on tmpfs, on an idle machine of 32 cores.

    shardtide local up --dir $TMPDIR/c --detach; scripts/measure-transfers $TMPDIR/c

| | `put -r` | with `--to` | s5cmd, up | `get -r` | s5cmd, down |
| --- | --- | --- | --- | --- | --- |
| 3,000 sidecars of 4 KB | 2.4 (2.3 to 2.6) | **3.0** (2.8 to 3.1) | 2.7 | 1.6 (1.5 to 1.6) | 1.0 (1.0 to 1.1) |
| 1,000 frames of 2 MB | **2.3** (2.3 to 2.4) | **2.6** | 2.2 (2.0 to 2.6) | 1.3 (1.2 to 1.4) | 1.1 (1.0 to 1.1) |
| a master of 4 GB | 3.4 (3.1 to 4.2) | 3.4 (3.2 to 4.1) | 6.4 (6.1 to 6.6) | **3.8** (3.7 to 4.1) | 2.7 |

Misses are in bold. The bar for a folder's upload is s5cmd. For the master it is half of `peak` with four gateways, which in the same runs was 1,580 MB/s up and 4,190 down: so 5.1 and 1.9 s.
`put` took at most 72 MB of memory, and `get` 150.

## `put` and `get -r` in release 0.3

- `--mhl FILE` checks a delivery against its Media Hash List, of either version: by xxHash of 64 or 128 bits, MD5 or SHA-1.
- A file's date is in `x-amz-meta-mtime`, and `ls --json` gives every object's content ID.
- An object that is renamed meanwhile is fetched under one of its names, or the command exits with 75.
- `get -r` refuses some keys. It fetches the rest, names the key and exits with 1 if a key has `..`, `.` or an empty part, leads through a symbolic link, lies under another that is a file, or would replace a file of another name, as on a card that ignores case.

## The commands in release 0.3

- A file that the cluster has is skipped once the nodes have read all of it and found it sound.
- `put` reads each file once more at the end, to know that it hasn't changed.
- `put` and `mirror` send 24 MB in a request. If those are cut off, as by a proxy that limits a request's time, they halve that, down to 256 KiB or a ten-thousandth of the file. A file of over 65,535 stripes, which is 1.5 TB by default, is refused before it is sent.
- The worst exit code is 75, then 1, then 3. `rm` refuses `all` and `holder` in a `--config` file, and a node, coordinator or gateway refuses a key that is not its own. No proxy is used for an endpoint on this machine.
