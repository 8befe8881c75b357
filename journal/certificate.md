# What a certificate says, and how a stripe is verified

**The problem.** An editor needs proof that a blob is saved, which still checks years and epochs
later. A reader needs to verify a 1 MB range of a 4 GB master without the rest. And a lost ledger
must be recoverable from the nodes. All three depend on how a blob is cut up and hashed.

## The stripe

```text
payload = data ‖ manifest ‖ tree        root = BLAKE3(data length, manifest length, tree)
```

The tree is flat: one BLAKE3 hash for each 64 KiB of data and manifest, 11 KB for a full stripe. Its
place follows from the two lengths, so a range read asks for the tree's row and the data's rows in
one round trip.

| option | why not |
| --- | --- |
| `bao-tree`'s outboard | It saves fetching 11 KB, which is less than the one 29 KB sliver that is fetched anyway. |
| Leaves that are subtrees of the content ID's own tree | Hashes each byte once instead of twice, and BLAKE3 is about 7% of the CPU in a flat-out profile. But a leaf then depends on its offset in the blob, which a part of a multipart upload doesn't know, and stripes could no longer be cut short for a slow editor. |
| **A flat tree, and the content ID hashed apart** | Chosen. |

These were reasoned, not built.

The manifest names earlier stripes **by root, not by number**. The first sketch used numbers. But a
stripe whose lease closes under it is sent again with a new number, after the last stripe may
already have been sealed. By root, the manifest is right whatever happens to the numbers.

Sliver numbers turn by stripe so that no shard always holds parity. The design asked for that and
also for many stripes to share one decode, and the two conflict: stripes share a decode only if the
same sliver numbers are lost. So there are ten turns. At n = 1,000 and f = 100 each shard holds a
parity primary in exactly two of them.

## The certificate

It lists, for each stripe, its root, its epoch and how many shards acknowledged ([0.1 had a bitmap](ledger-rows.md)), under
one Ed25519 signature by the coordinator. Nodes' acknowledgements carry a MAC and are not in it:
nodes don't lie, and 900 signatures for each stripe would cost more than encoding it.

The signature is made on demand from the ledger's record, and Ed25519 is deterministic, so nothing is
stored and the same blob gives the same certificate. The key is derived from the join secret and not
kept in the ledger, so that it outlives a lost one. The ledger lists every public key that has been
used, which is what keeps old certificates valid after a rotation.

**The price:** every member knows the secret, so a certificate proves something to outsiders and
nothing against a member. That matches the failures that Shardtide is built for: crashes, not lies.

## Tests that can fail

`changing_any_digit_spoils_it` alters each digit of a certificate's JSON in turn.
`any_flipped_bit_is_noticed` does the same for a payload, and checks that the damage is located.
