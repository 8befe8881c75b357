# F1b: one working node's secret could fill every gap with forgeries

**Fixed.** What a node can still do when it is asked for help is [F1c](F1c.md).

**How it showed.** On the grid, replace some nodes. With any working node's secret, `Deliver` to each new holder the slivers of another payload, under a live stripe's number.
The holders counted the stripe as held, and the change finished. The blob then gave 503, while `status` showed a full margin. Under a number that had yet to be used, the same call failed that upload.

**Cause.** A decoder delivers to all who lack a stripe, whether or not they have asked yet. So `Deliver` took any sliver from anybody, under the caller's root, and a sliver that is held is never fetched again.

**Fix.** A holder takes from a node only [what it would have asked that node for](../../crates/node/src/heal/grid/inbox.rs):

- The stripe is live, the shard is its own, and it lacks the sliver.
- No previous holder has it, and enough nodes have the stripe for a decode. Checking the root alone would have mended nothing, since checksums can be forged under the right root too.
- The sender is one of the three nodes that the holder would ask to decode this stripe.
- [A second node, or the ledger, names the same root.](../../crates/node/src/heal/grid/roots.rs) If the sender is also the node that described the stripe, the ledger is asked.

A node that still has the join secret is not checked, since it could as well upload.

Two ways round that are closed too. A decoder checks the root that it is given against its own sliver's, or the ledger's, so nobody can use it to deliver another.
And a shard is copied from its own previous holder, before any other node that claims to have it.

| not chosen | |
| --- | --- |
| Holders pull | They drift hours apart, so a decoder would keep every result for hours, or decode once for each of them. |
| Each holder asks the ledger for each root | 400,000 calls a second in a storm at 40 PB: 4,000 stripes a second, for 100 holders. |
| Over f shards agree on each root | A hundred times the describers' seeks, and a liar needs no wrong root. |

**The other calls** that a node may make were read for the same mistake. None stores or deletes on its caller's word: a fetch drops a sliver only if that fails its checksum under its own root and lengths,
`Recheck` replaces one only with what the holder has itself decoded, and reports and scrub records count only for the caller's own slices. A node can have `status` name any blob as lost, but gateways ask the holders before they refuse it. Half-sent frames are [F1e](F1e.md).

**Tests.** `one_working_nodes_secret_loses_no_blob_in_a_change`, which now forges under the right root too; [forgeries.rs](../../crates/node/tests/in_process/forgeries.rs);
`a_shard_is_copied_from_its_previous_holder_whoever_else_claims_it`. Each was seen to fail with the fix switched off.

**Cost.** No format or message changes.

- A delivery that comes before its holder's own pass has begun is refused, and sent once more if that begins within 6 s. One that is refused for good may have to be decoded again.
- A holder that is behind asks for roots ahead of its pass, at 50 bytes a stripe. It asks a previous holder that is alive before it takes a sliver that its pass didn't find lost.
- The ledger gets a lookup for about one delivery in a thousand at 1,000 holders, and for more in a small cluster. A decoder reads one more entry from its disk.

**An independent check** found that the fix stalled honest repair, and mended that. An early delivery waited 6 s at its holder, and a decode's callers wait for its deliveries.

- A successor that answered its peers, but had not heard of the switch, held up the others in every decode.
- A switch during decodes made a circle: the delivery waited for the holder's next pass, and that for the last one, which was waiting for the decode. After 6 s the slivers were thrown away.

| simulated, six seeds, 40 stripes to decode, T = 3 s | with the wait | now |
| --- | --- | --- |
| healed, beside a successor that is unaware | 8.0 to 10.5 s | 3.5 to 5.8 s |
| healed, after a second switch | 8.8 to 14.5 s | 3.3 to 4.3 s |
| decodes, with a second switch | 58 to 67 | 40 to 42 |

No change was seen to be late. Now the holder refuses at once. The decoder answers its callers, asks with an empty `Deliver` to be told when the holder is healing, and sends again.
The tests are `a_successor_that_has_not_heard_of_the_switch_holds_up_no_decode` and `a_switch_during_decodes_stalls_no_successor`.

What a decoder kept for that second try was outside its limit on memory. It now keeps 64 MB at most, and a holder asks again for the rest (`only_so_much_is_kept_for_holders_that_have_yet_to_begin_healing`).

The rest was only read. Holders whose views of the decoders differ refuse each other's deliveries until their next pass, which costs a sum or a second decode. While the ledger is away,
the one delivery in a thousand that needs it is refused, and decoded again. No further way was found to have a sliver stored or dropped, beyond F1c.

**An independent check** of the 64 MB limit, by reading, found no stall. Nobody waits for room there, and a holder whose delivery is dropped has yet to begin its first pass, which asks for it.
