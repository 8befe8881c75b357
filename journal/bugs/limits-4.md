# limits-4: ranged reads of one very large master stall everybody's reads

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** 600 clients read small ranges of a blob of 42,000 stripes, as 1 TB has. Another token's reads of tiny files, on another gateway, take 4 to 9 s instead of 0.13. That breaks promise 16.

**Cause.** Each request looks the blob up again once the last lookup is a second old, with its list of 2 MB (client/src/lookup.rs). Requests share no lookup, so a slow one is never fresh, and they fill the ledger's ten connections for reads.

**A fix, untried.** Share one lookup for each blob, and let the ledger answer that its list is unchanged.

**Test.** [A script](../../tests/regression/overload/ranged-reads-of-one-large-master-stop-everybodys-reads.py), which CI leaves out, since it is heavy, and takes over a minute.
