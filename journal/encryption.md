# Encrypting what nodes store

The archive sends 100 to 200 disks out of the building each week, and `grep` found titles and whole sidecars on them. Any node's secret also read every blob.
From cluster version 13 gateways encrypt each stripe before they code it. Losing a key would lose the archive, so the keys come first here.

## The keys

A *data key* is 32 random bytes. It is stored only in *wraps*, each of which one secret opens. A *keyring* is a set of wraps, and **the only operation on one is the union.**
All else is a function of the set: which key is the newest, and which recovery keys count. The code is in [`protocol/keys`](../crates/protocol/src/keys/mod.rs).

| | |
| --- | --- |
| A key's ID | Six bytes of its hash. Two ledgers that have parted each make a "key 2", and both are kept. |
| A wrap | X25519, BLAKE3 and AES-256-GCM. It draws nothing, so two coordinators make the same one. It has a MAC by the data key. |
| Who wraps | Each coordinator, for every secret in its file. So the first of the three steps of changing the join secret rewraps everything, and no command can be forgotten. |
| A recovery key | A secret like a join secret, of which the cluster keeps only the public key. Every data key is wrapped for it, also later ones. To use it, put it on the second line of the secret's file. |
| In the ledger | `Fleet::data_keys`, so gateways have them in their view, and read through an outage. Wraps are *stored* or not yet. |
| On a node | `keys-0` and `keys-1`, which never expire. Every node has them, and not only the first volume's. |

Five rules keep them.

1. **A key is used only once it is stored.** A coordinator gives the ring to the mark replicas. When 2f + 1 shards' holders have synced it, and the epoch is still the same, one transaction calls it stored,
   and makes its newest key current. A gateway at version 13 waits for a current key, and never writes a plain stripe instead.
2. **Every change hands them on.** Each heartbeat's view has the stored ring. After a switch a node reads both files from its disk, and writes them again if either lacks anything. Until then none of its slices counts as read back.
3. **A coordinator doesn't start without a secret that is needed.** It must open every stored key by a *stored* wrap. If only the ledger has the new wraps, it first tries to store them, since the old secret may be gone for good.
   A gateway has no such check, and needs none: a coordinator that accepts its secret has wrapped for it.
4. **A rebuild, and a ledger that catches up, take the union** of the backup's ring and the nodes'. If that adds anything, no key is current until the result has been stored. Keys on the nodes also mean version 13, whatever the backup says.
   Nodes answer rule 1's call with their own ring, so a ledger that went back unnoticed learns of the rest by the next rewrapping.
5. **A missing key gives up nothing.** A stripe's root names its key, so a read fails before it calls any node, and no node is told to recheck. A scan stops at the first stripe whose key it lacks, before it has replaced anything, whatever its flags.

A node can add nothing to the ring. A wrap is taken from it only if its MAC is by a key that one of our secrets opens, and it can't make a wrap for such a secret: it has only a fingerprint of the public key. A recovery key's public key is masked by the data key.

### What lost

| | why not |
| --- | --- |
| Keys derived from the join secret | Changing the secret would rewrite 40 PB, or need every old secret for ever. |
| One root key that wraps the data keys, and is printed as the recovery key | An old join secret and one old disk would then open every *later* key too, so a new data key would be no remedy for a theft. |
| A symmetric recovery key | The cluster would have to keep it, to wrap later keys: the same flaw. If it didn't, each `key new` would silently outdate the paper in the safe. |
| The newest recovery key replaces the others | Whoever prints a second would void the first, unawares. They end only by `key new --end-recovery-keys`, which begins a new *era*. An era is in each wrap, so that survives a merge too. |
| Removing the wraps of an old secret | A ring that can shrink needs an order, and a restored backup has the wrong one. It would gain little: the disks that have left have those wraps. After a theft, change the secret and then begin a new key. |
| Gateways bring the ring with their marks, as they do the successors | It is as safe for stripes. But the ledger would not know what is stored, which rule 3 needs. |
| A rebuild refuses if any node has a key that it can't open | One node could block it for ever, and so could a key that a ledger stored and then lost, unused. With the key's ID in the root, it can ask exactly whether a stripe needs it. |

## A stripe

```text
payload = ciphertext of (data ‖ manifest) ‖ trailer
trailer = salt ‖ a CRC-64 and a tag for each block ‖ ciphertext of (offset ‖ chaining values) ‖ tag
root    = 18 bytes of the hash of the lengths, the key's ID and the trailer ‖ the key's ID ‖ 8 fixed bytes
```

The stripe's key is a keyed BLAKE3 of a random salt, and a block of 64 KiB has its index as its nonce. Something of the data goes into the salt too, since two copies of a virtual machine may draw the same numbers.
The trailer takes 56 bytes a block and 56 more, which is 0.085%. The plain tree took 0.049%.

**The root says which format a stripe has.** The first plan was a new field in `Stripe`. That is in the ledger's packed rows, in every entry of a node's index, in acknowledgements and in certificates.
A program that verifies certificates would have dropped the field, and failed on every signature. Or, were it left out of the signature, anything that dropped it would misread the stripe.
In the root it can't be dropped, and no stored record changes. A plain root ends in those 8 bytes once in 2^64, and the archive has 2^31 stripes.
The price is a hash of 144 bits. Only gateways choose what is hashed, so collisions are no concern, and a second preimage of any of 2^31 roots takes 2^113 tries.

**Nodes check a stripe with no key:** the root covers the trailer, and the trailer has a CRC-64 of each block's ciphertext. A stripe that is mended or copied is read as it is stored, and is never sealed anew, so equal roots still mean equal slivers.

**A CRC stops rot, and not malice.** A reader is never deceived, since it checks the tag and the chaining value. But a malicious node can now forge a primary that passes another node's full decode, where the plain tree stopped it.
That widens [a known issue](bugs/F1c.md) which the guarantees exclude: such a node could already lose blobs through the slivers that it hands over. BLAKE3 of the ciphertext would close it, at 0.18 to 0.26 CPU seconds a GB of uploads, which is all that hashing once saves.

**Flipped bits.** The slivers were checked against a fold of the bytes as they arrived. A cipher isn't linear, so that chain now has two links. Each block is encrypted, and its fold and CRC are taken.
It is then *decrypted again*, and that copy is folded. So the slivers are those of the ciphertext, and the ciphertext opens to what arrived. It costs one more pass of GCM in the cache.
Folding the plain block after encrypting it would have been free, but would miss a flip in the ciphertext before its fold, and a faulty AES unit.

## The record of edits

A coordinator encrypts each page as it signs it, under the current key and a salt of its own. All its rows become one, so a page grows by about 60 bytes, and nodes store and hand it on as before.
No page is made until a key is current. So `upgrade --finish`, whose own row must reach the nodes, returns only once the first key is stored.

Nodes used to decode rows, to tell a gateway in an outage whether a blob has lost a name. A page now lists keyed hashes of those IDs, and the gateway asks by the same hashes.
A node that has removals under another key than the gateway's answers as if it had forgotten them, which refuses the read. Hashing always with the oldest key would have spared that, but a merge can change which is the oldest, and the answer would then be wrong.

The signature covers the key's ID. So a rebuild stops at a page whose key it lacks only if the cluster has signed that, and never calls it a gap.

## What it broke

Of 151 cluster tests that were picked as the likeliest, six failed. Three looked for plain bytes on a disk, and three replaced the join secret in one step or gave a coordinator another cluster's ledger. That a secret can't be swapped any more is meant.
Stand-ins for nodes have to answer `StoreKeys`, or no edit is ever confirmed. The gateway then says that the ledger is unreachable, which misleads: only the coordinator's log names the keys.

`no_disk_shows_a_sidecar_a_name_or_a_content_id` fails on the program from before, with a bucket's name in `edits-1`. The keys have a property test over interruptions and restores, and no model check.

[Hashing once](hashing-once.md) and [the blobs from before](plain-blobs.md) came afterwards.
