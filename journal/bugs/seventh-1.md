# seventh-1: a rebuild said that a node stays, and retired it

**Found by** an independent test of the fix of [sixth-4](sixth-1.md).

**How it showed.** A run that had guessed who had retired was killed after it had taken the ledger over. The next had `--retired none` and another list. It said that a node "stays on your word", and left it `retiring`.

**Cause.** Another list sends a rebuild back to its scan, and it then took the ledger for untouched.

**Fix.** Its progress remembers that it had begun to replace the ledger. The guess then stays, and the nodes are named, with `retire --undo`.

**Test.** `but_it_does_not_say_so_once_the_ledger_has_that_guess`, and `scripts/repros seventh-1`.

**Cost.** One more field in a rebuild's progress.

**Since then** the fix of [eighth-1](eighth-1.md) lets the node stay, and its tests have replaced this one.
