# A short manual

**The problem.** The README and `docs/` had 37,900 words. Each fix had added a sentence about its own rare case, so the usual case was hard to find. The guarantees alone had 8,800 words, and nothing checked that the tests which they named existed.

**The options.** Tighter sentences had been tried, and had produced riddles. Deleting the rare cases would have dropped limits that somebody may meet. So the manual now gives the usual case in full sentences, and the rest has moved:

| what | where it is |
| --- | --- |
| each exact claim, its tests, and the rarer limits of a promise | [tests/promises.toml](../tests/promises.toml), under 25 numbered promises |
| thresholds, rare cases, and what the drill and the simulator do | a last section, headed "… in release 0.2", on the journal's page of that subject |
| the arithmetic for 40 PB, and the ledger's benchmarks | [sizing](sizing.md) and [benchmarks-ledger](benchmarks-ledger.md) |
| installing a unit for each role | [deploy/README.md](../deploy/README.md) |

That left about 16,000 words. The moved text was not rewritten, so it is as dense as it was.

**The check.** `scripts/check-docs` finds tests by reading the source. Asking the test programs for their lists would be exact, but needs all of them built, and lint should take seconds. The first version knew only `#[test]`, and missed some 60 tests that macros make. It also found one name that was a helper and not a test. It can't tell whether a test's module is compiled, or whether the test shows what its claim says.

## Shortening it again, for 0.3.0

**The problem.** Encryption, sign-on, quotas and catching up took the manual to 27,500 words, and the aim was 22,000. Fixes had again added a sentence each, and many of those were written for somebody who knew the code. The page on the mirror had a table cell of 110 words about dates.

**The rule** was to keep a sentence if an operator would see the thing, or has to do something about it. The others went, word for word, to a section "… in release 0.3" on the journal's page of that design. What stayed was written out in whole sentences, so some passages grew.

| page | words before | after | where the rest went |
| --- | --- | --- | --- |
| ledger | 3,610 | 2,063 | [who-may-lead](who-may-lead.md), [catching-up](catching-up.md) |
| moving | 1,664 | 852 | [mirror-safety](mirror-safety.md), [folders](folders.md) |
| s3 | 1,731 | 1,111 | [s3](s3.md) |
| undelete | 1,210 | 604 | [what-a-key-showed](what-a-key-showed.md) |
| operating | 2,856 | 2,281 | [outages](outages.md), [date-vote](date-vote.md) |
| events | 1,102 | 531 | [events-and-scopes](events-and-scopes.md) |
| versioning | 1,081 | 593 | [versioning](versioning.md) |
| upgrading | 645 | 347 | [deploy/older-upgrades.md](../deploy/older-upgrades.md) |

So most of the cut is text that has moved, and not text that has gone. The guarantees and the known issues were hardly cut, since each of their sentences is a promise or an open bug.

**What went wrong.** A plainer sentence can be a false one. "Earlier ones work, up to eight" became "the last eight work", where the code refuses a ninth recovery key. Reading the code caught that.

**Not done.** Sorting the journal into folders would have broken every link to it from comments, patches and older commits, so the [index](README.md) does that job. Its marks rest on each page's opening and headings.
