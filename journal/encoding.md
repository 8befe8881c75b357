# An encoding that lets versions run together

**The problem.** 0.1 used postcard, which writes a struct's fields one after another and nothing else. Any new field made older programs
misread a message, so every upgrade meant stopping 4,000 nodes, and the ledger's rows had no version at all.

## Options

Each library encoded our own types: a `Put`, an `Ack`, a `Certify` with 900 acknowledgements, an idle heartbeat, and a `Fleet` of 4,000
nodes and 64 volumes. The times are the best of 15 runs on a busy machine, to encode / to decode.

| bytes | `Put` | `Ack` | heartbeat | `Certify` | µs | `Fleet` | ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| postcard (can't grow) | 48 | 21 | 69 | 18,798 | 27 / 76 | 572,411 | 1.4 / 2.9 |
| **postbag, `Slim`** | 54 | 23 | 79 | 20,608 | 223 / 409 | 716,453 | 7.9 / 15 |
| postbag, `Full` | 133 | 41 | 342 | 36,897 | 305 / 656 | 4,412,819 | 24 / 47 |
| MessagePack with names (rmp-serde) | 146 | 53 | 351 | 45,617 | 164 / 248 | 4,192,594 | 4.4 / 7.3 |
| CBOR (ciborium) | 161 | 56 | 347 | 49,756 | 189 / 585 | 4,194,256 | 4.3 / 21 |
| CBOR (minicbor-serde) | 161 | 56 | 347 | 49,756 | 152 / 186 | 4,194,256 | 7.3 / 9.0 |
| protobuf (prost), on rough copies of the types | | 25 | | 24,212 | 32 / 117 | 824,210 | 2.0 / 3.1 |

- **Formats with names** are the hardest to misuse, but make the fleet seven times as large. It is written under the ledger's lock and sent
  to every gateway at each change. Repair sends thousands of small calls a second, whose heads would weigh as much as their symbols.
- **Protobuf** is the fastest and the best kept. But it has no `u16`, arrays, newtypes or required fields, so each message would need a
  second declaration and conversions both ways.
- **postbag's `Slim`** is postcard with a count and a length before each struct. It keeps serde's derives, and costs 10 to 25% in bytes.

## The choice

postbag's `Slim`, behind the three functions of [`encoding.rs`](../crates/protocol/src/encoding.rs). CONTRIBUTING.md has the rules.
Calls and replies have since [gone back to postcard](cost-of-a-call.md#a-second-round-no-hand-over-and-cold-branches).

What it costs:

- **CPU:** about five times postcard's. At ten times the archive's load, decoding `Certify` is one core among all coordinators. It works a byte
  at a time, so send long byte strings through `serde_bytes`.
- **Fields go by position.** One that is inserted in the middle is misread, not refused.
- **It has few users.** But its format has a written specification, the crate is 5,000 lines under Apache-2.0 and depends only on serde, and a test
  pins the bytes.

For hostile input it limits nesting, checks a length against the input before allocating, and skips unknown fields without parsing them.
The fuzz tests feed it every message.

## What the change turned up

The ledger used a stripe owner's encoding as an index key, and found a session's uploads by a range of it. Acknowledgements and certificates
were signed over an encoding. All three would have broken silently when a struct first grew, so they now spell out their bytes.
