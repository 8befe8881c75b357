# quota-1: a quota refuses a vendor's rerun of a saved put

Promise. **Fixed. Found by** an independent test of quotas.

**How it shows.** A token with the role `upload` and a quota of 40 MB saves a master of 30 MB, and runs the same `put` again. It exits with 1 and says "delete something", which that token can't. So the rerun of an interrupted `put -r` fails for every saved file of over 24 MB that is larger than the room left.

**The promise.** [A quota](../../docs/quotas.md) never refuses the retry of a saved put.

**Cause.** Such a token can't name or hold a blob that it doesn't send, so `put` sends it again, in parts. Those have no name, and `Txn::admit_part` charges them in full to the token and its group.

**Fix.** Each part tells the ledger its blob, and the key that `put --to` is for. If a quota would refuse the part, the ledger allows for the hold or the object that the upload will take the place of. The end of the upload is judged as before, so a false claim keeps nothing.

**Tests.** `test_the_parts_of_a_put_need_only_the_room_that_it_will_add`, and [the script](../../tests/regression/space/a-quota-refuses-a-vendors-rerun-of-a-saved-put.py).
