# Tidying the code for 0.2.0

**The problem.** Twelve files of `node/heal` imported each other in a circle, the commit path had words that needed a glossary, and six new designs might have left old mechanisms behind.

## The circle

`pass.rs` had both a pass's state, which every method of repair needs, and the code that calls those methods. The grid's and Red Stuff's files took shared functions from the `mod.rs` that calls them.

| option | |
| --- | --- |
| A type with private state for each method of repair | Not built. It is the better design, but rewrites the repair loop just before a release. |
| **The callers move up to `driver.rs`, and what is shared moves down** | No function's body changes. It costs 14 of `Pass`'s fields their privacy within `heal`. |

[A test](../crates/node/src/heal/import_cycles.rs) parses the modules, and fails on any circle. It sees paths, and not calls of methods, so an `impl Node` can still call upwards: `stall.rs` calls `work`.

## Names

| was | is |
| --- | --- |
| `Testimony`, `Heard`, `Hearing` | `NodeMarks`, `CollectedMarks`, `MarkTally` |
| `hear(Need::Denial)` | `collect_marks(MarkQuorum::ForNotFound)` |
| `replicate_mark_of_the_only_ledger` | `confirm_commit_unforked` |
| `Beginnings::go_on` | `ConflictRetries::should_retry` |
| the clock's `Heard` and `witnesses` | `ReceivedStamp`, `reference_nodes` |
| two of the three `Left`s | `WorkLeft`, `UnreadPart` |

`Word`, `Remains`, `Memo`, `Told`, `Vouched`, `Attest` and the third `Left` are declared in older code, and keep their names.

We guessed that renaming a field changes no pinned bytes. But a sample's values are drawn from its fields' names, so two samples did change, and the test failed until they were written again.

## What was needless

We read an upload, a read and a repair beside the designs' pages, and searched for calls that nothing makes, public items that only tests use, and repeated runs of six lines. That found little.

| removed | because |
| --- | --- |
| the call `NewKey` | `GetStamp` gives the key, and only tests and benchmarks still made it |
| `AnyOf::call_with_timeout` | heartbeats use `call_and_tell`, so three tests were testing what no process ran |
| one of the store's two `verify_log_and_index` | the log is now [read once](long-runs.md) |

| looks needless | but |
| --- | --- |
| marks in the identity files | they serve when the [file of marks](one-sync.md) can't be used |
| `GetUnsaved`, and the audit of earlier stripes | they are the fallbacks of the [three rounds](three-rounds.md) |
| the memory pools' refusal of a crowd | [admission](admission.md) covers transfers, and these guard other calls and large answers |
| repair's turns beside the staggered start | one paces missed writes, and the other a switch |
| `token create`'s check for an old gateway | that would make a token without its limits |
| the call `GetLive` | the simulator reads the ledger's live stripes with it |

The rest of what mentions earlier versions reads their stored data, or serves the next rolling upgrade. Among the 60 longest repeats, the product has declarations, and no logic.

## Size

Lines in `crates/*/src`, without tests, `testing` modules, the store's disk in memory, and the crates `simulator`, `fuzz`, `testkit`, `pins` and `drill`:

| | b7cba580 | a2989d83, just before this tidying |
| --- | --- | --- |
| lines | 73,957 | 96,589 |
| constants of the type `Duration` | 236 | 306 |

The tidying removes no timer, and leaves the size about as it was.
