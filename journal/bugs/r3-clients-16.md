# r3-clients-16: two `put`s of one file spoiled each other's parts

**Found by** an independent test.

**How it showed.** One token put one master under two keys, through proxies that limit a request's time. One `put` said that the bytes had another hash, and all parts were dropped.

**Cause.** Both runs share the file's upload. Parts shrink on a bad line, so the two sent other ranges under one number.

**Fix.** `put` finishes with `Shardtide-Size`. The gateway then checks, before it hashes, that the parts' offsets join up to that size. If not it answers 409 and keeps them, and `put` sends what is missing. Each run keeps every saved part that joins, so the two converge. The gateway can't check unasked, since it guesses the offset of a part that gives none, and can't check afterwards, since hashing moves a part's subtrees to where it lies.

**Tests.** `parts_that_two_runs_have_cut_in_other_places_are_kept_and_not_blamed`.

**Cost.** None.

**Left.** A command of 0.3.0 sends no size.
