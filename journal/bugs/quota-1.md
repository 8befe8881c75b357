# quota-1: a quota refuses a vendor's rerun of a saved put

Promise. **Open. Found by** an independent test of quotas.

**How it shows.** A token with the role `upload` and a quota of 40 MB saves a master of 30 MB, and runs the same `put` again. It exits with 1 and says "delete something", which that token can't. So the rerun of an interrupted `put -r` fails for every saved file of over 24 MB that is larger than the room left.

**The promise.** [A quota](../../docs/quotas.md) never refuses the retry of a saved put.

**Cause.** Such a token can't name or hold a blob that it doesn't send, so `put` sends it again, in parts. Those have no name, and `Txn::admit_part` charges them in full to the token and its group.

**Test.** [The script](../../tests/regression/space/a-quota-refuses-a-vendors-rerun-of-a-saved-put.py).
