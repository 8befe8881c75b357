# demo: the README's first command didn't run

**Seen.** In a fresh clone `cargo run --release -- demo` said that it couldn't choose between two programs.

**Cause.** The simulator is a second program in the workspace, and none was the default.

**Fix.** `default-run`. It has no test, since a release build takes minutes: the command was run by hand.

**Cost.** None.
