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
