# Runs of the old repros

The scripts that first showed the bugs, run again after later fixes by somebody who wrote none of those. [promise-checks](promise-checks.md) has the checks of the promises.

## d0635879

The dev profile, six scripts at a time, for 22 minutes, on 32 cores that a full CI shared. A script's first result counts.

| scripts | there are | run | gone | showed | load |
| --- | --- | --- | --- | --- | --- |
| those of the bugs of a807bacb, as their finders wrote them | 131 | 131 | 130 | 1 | 100 to 262 |
| `fixed` in [tests/regression](../tests/regression/index.tsv) | 465 | 142 | 142 | 0 | 24 to 208 |
| the finders' scripts for b7cba580 and d0dc5ecb | 157 | 12 | 12 | 0 | 22 to 29 |
| the finders' scripts for 6b9345b | 56 | 12 | 12 | 0 | 10 to 24 |

The 142 are the `fixed` scripts that have changed since ceec2576, and those of lost data and wrong answers that are listed as taking up to 45 s. The 12 are those for b7cba580. The last row's are about the ledger and recovery.

**[stress-2](bugs/stress-2.md) showed,** at a load of 258: a change with one busy bystander took 35.5 s of 28.5. It was gone in one more run at a load of 179, and so it was beside that on ac8b4ae7, which has the same fix.
The load is the likely cause, since the warning also named a second slow node. That is not proved: neither program was tried again at 258.

**Not run,** for lack of time:

- The other 323 `fixed` scripts, among them core-7's and the longer ones of lost data and wrong answers. About 110 of them are copies of those in the first row.
- The 64 `guarded` ones, which are left to `scripts/test`, and those outside the index, which need an earlier release.
- The 145 for d0dc5ecb, and the rest of those for 6b9345b. One of those, `deleting-many-blobs-holds-the-lock-for-seconds`, was stopped after two minutes, with no verdict.
- The 16 bugs of a807bacb's pages, which have steps and no script there, and stress-7.
- The controls.

The fix of [sexton-4](bugs/sexton-4.md) came after this commit, so no script ran with it.
