# late-flip: a bit that flips in a gateway certifies a blob that can't be read

**Fixed. Found by** reading, while looking for a way to close [A6](A6.md).

**How it showed.** A gateway hashed an upload's bytes, and encoded them up to seconds later. If a bit flipped in between, the slivers were a sound codeword with sound checksums, of other bytes than the content ID or the root stood for.
The blob was certified, `fsck` passed it, and no read of it ever ended. A flip during the encoding gave wrong parity instead.

**Fix.** One chain of checks now runs from a byte's arrival to its node.

1. A piece is XORed down to a [fold](../../crates/erasure/src/fold.rs) of 26 bytes as it arrives, before it is copied, and before the content ID or the tree has read it.
2. Each sliver is folded just after its checksum is made, while it is in the cache. A flip before that moment shows in the fold, and one after it fails the checksum on the node.
3. The data slivers' folds must add up to that of the bytes that arrived, with the manifest and the tree. The tree must still give the root.
4. Both codes are linear, so all the folds must [be a codeword](../../crates/erasure/src/summary.rs): of Reed-Solomon, of the grid's rows and columns, and of Red Stuff's secondaries.

A stripe that fails is encoded again, for a second and a half. If its payload has changed, the upload gets 503. `shardtide_memory_faults_total` counts each failure, and has an alert.
A node that decodes and encodes a stripe makes checks 2 and 4 too.

Two more holes showed while tracing the chain:

- The content ID is hashed on its own thread, and could read a buffer after the slivers had been checked. A stripe now waits for it before it is encoded. It is hashing its own tree meanwhile.
- A completion that reads parts back verified them, queued them, and then hashed them for the ID. It now verifies them again afterwards, which is a second BLAKE3 on that path alone.

**Options.**

| | why not |
| --- | --- |
| Encode twice | Twice the gateway's largest cost, and blind to a flip in the payload. |
| A CRC at arrival, and again over the data slivers | A second pass, and 2,400 CRCs to combine. Folds combine by a rotation, and the slivers' are needed anyway. |
| The slivers' own CRCs, which are linear too | Free for the XOR parity, but a CRC doesn't commute with the field's multiplication. |
| A fold of 64 or 192 bytes | Memory fails at strides that are powers of two, and two flips at such a stride would cancel out. 26 is 13 elements. |

**Cost.** Milliseconds on one core for n = 1,000, in a dev build on a busy machine. Each is the best of 25, and the median and range of six such runs in turn.

| payload | grid, before | after | Red Stuff, before | after | at arrival |
| --- | --- | --- | --- | --- | --- |
| 4 KB | 0.51 (0.47–0.53) | 0.93 (0.90–1.04) | 0.75 (0.70–0.80) | 0.93 (0.90–1.05) | 0.00 |
| 1 MB | 1.37 (1.28–1.41) | 1.94 (1.78–2.00) | 3.05 (2.98–3.26) | 3.44 (2.81–3.51) | 0.02 |
| 23 MB | 22.4 (21.4–27.5) | 24.7 (23.3–25.6) | 54.3 (50.7–65.8) | 55.5 (53.4–66.2) | 0.53 |

A fold runs at 43 GB/s from the second-level cache, and reads no byte from memory that wasn't being read anyway. A full stripe pays 2.8 ms, or 120 ms a GB, which is 2% of [an upload's 5,740](../bytes.md).
A small one pays 0.4 ms for its thousand slivers. That is the part with headroom: five short folds for each, most of them of zeros. Writing the inner loop with `array::from_fn` made it 2.4 times slower.

**What is left.** These are beyond the promises, and the first two are under a ten-thousandth of the memory that an upload takes.

- A flip in a hash's own state, or in a manifest before it is folded. `put` gives the content ID, and so notices one in that.
- A flip in the microseconds between the connection's buffer and the fold. It is then as if the client had sent that byte.
- A flip in a piece that waits for S3's MD5 after it has been copied. The bytes are right, and the ETag wrong. A client that compares it notices.
- Two flips of the same bit, a multiple of 26 bytes apart.

**Tests.** `bad_memory::neither_a_blob_nor_a_part_is_saved_and_the_next_try_succeeds` flips a bit in a real gateway. `nothing_is_encoded_once_a_bit_has_flipped` and [summaries.rs](../../crates/erasure/tests/summaries.rs) flip any bit of a payload, tree, root or sliver, on six codes.
