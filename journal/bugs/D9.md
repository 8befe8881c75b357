# D9: a node whose two identity files have both rotted won't start

**Open.**

**How it shows.** The node exits, and asks to be emptied. It heals once an operator has done that, where other rot heals by itself.

**Cause.** Those files have the salt of every checksum, the node's name and its marks. Without them the store can't tell its own directory from another node's.

**A fix to try.** Keep the name and the salt in the other files too, and join as a node whose disk has gone back, which vouches for nothing.

**Test.** `a_store_starts_though_both_its_identity_files_have_rotted`.
