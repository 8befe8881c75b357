# public-17: a completion starts from nothing at every try

**Fixed. Found by** an independent test.

**How it showed.** Parts whose size is no multiple of 1,024 were all read back for the content ID, and a try that was cut off kept none of that. AWS's SDKs for Go and Java send such parts for just the largest files, so behind a limit on a request's time those could never be completed.

**Fix.** Three things, in [identify.rs](../../crates/client/src/identify.rs).

- A part that begins within a chunk of BLAKE3 is hashed from the next chunk on, as it arrives. The completion reads only the chunk at each seam: for parts of one size, 10,000 small reads at most, 16 seams at a time.
- A part that lies elsewhere than was guessed is read back, and its new subtrees are kept in its row. Every try keeps at least its first. The call names the part's roots, since it may have been replaced meanwhile.
- A seam's hash is kept too, with the roots of the parts that it joins. We first left that out, and the repro still showed on a busy machine. On ten hard disks 10,000 seams would take over a minute.

All three wait for cluster version 13. An older gateway would take such subtrees for the whole part's.

**Not chosen.** Keeping the seams' bytes in the ledger would spare those reads, but put content there. Letting the work outlive its request would be of no use to a retry at another gateway.

**Left.** A try must have the time to read one misplaced part.

**Tests.** `parts_of_one_odd_size_are_hashed_as_they_arrive`, `each_try_of_a_completion_leaves_less_to_read`, `a_seam_is_kept_until_one_of_its_parts_is_replaced`, `parts_and_their_seams_merge_into_the_plain_hash`.
