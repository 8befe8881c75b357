# Reading a request's XML

**The problem.** `s3s` parses S3's documents, and is lax in some ways and strict in others. It skips text, attributes and unknown children, and [reads `1,000` as 1](bugs/public-12.md). It refuses [a root's other name](bugs/public-20.md), and references to emoji.
Each had been met by a list of its own: parents, children and aliases for a check that every operation had to remember to call, and two rewriters for four operations. A number would have been the next list.

| option | why not |
| --- | --- |
| a list of the elements that hold numbers | It goes by names, not places, and nothing shows that it is whole. |
| parse the documents into our own types | Twelve operations would change, and `s3s` would still insist on parsing the body first. |
| a patched `s3s` | It is a fork to keep, for a dozen lines. |
| **one schema, and one plain form** | chosen |

**The design.** [`schema.rs`](../crates/s3/src/schema.rs) has every element of every document, with its type. [`document.rs`](../crates/s3/src/document.rs) reads by it, and writes the document anew: usual names, no prefixes or comments, canonical numbers, and only `&` and `<` escaped. That is all that `s3s` sees.
It happens where the body is gathered, so no operation can leave it out. An element that the schema lacks is refused by name.

The body is signed as it was sent, so every such request passes `s3s` twice, as a few did before. The first pass checks the signature and the body's hash. The second gets the plain form.
`s3s` compares that with `Content-Length`, so it is padded with blanks. It can't be longer, which is why CDATA is still refused: escaping it could make it so. No SDK writes it.

## The SDKs that were tried

Each ran every operation that it has of buckets, objects, copies, tags, rules, locks, uploads in parts, listings and batch deletes, with the key `täke 🎬 +&<>"'%2F 映画.mov`. Whatever failed was then tried against a MinIO server.

| SDK | releases |
| --- | --- |
| AWS's for JavaScript | 2.1692, 3.10, 3.100, 3.600, and the newest |
| AWS's for Python | 1.17, 1.36 |
| AWS's for Java | 1.12 |
| MinIO's for JavaScript | 7.0.26, 7.1.3, 8.0.2, and the newest |
| MinIO's for Python | 5.0.10, 7.0.4, 7.1.17, and the newest |
| MinIO's for Java | 7.1.4, 8.5.17, 8.6.0 |
| MinIO's for Go | 7.0.14, 7.0.37, 7.0.95 |

Besides [public-14](bugs/public-14.md) and [public-20](bugs/public-20.md), that found three faults of ours, which are fixed:

- MinIO's SDK for Go 7.0.37 could complete no upload. It writes `<ChecksumCRC32></ChecksumCRC32>` for each checksum that a part lacks.
- That for Java couldn't complete one with the parts that it had listed, whose `LastModified` and `Size` it sends back.
- That for Python 5 couldn't read a copy's result. `s3s` leaves S3's namespace off six roots.

These fail against MinIO's server too, so they are the SDKs' own:

- MinIO's for JavaScript 8 gives a lifecycle rule with text beyond ASCII a length or a hash that is not its body's.
- MinIO's for Java 7.1.4 asks for escaped keys, and doesn't unescape them. Those for Python 5 and JavaScript 7.0 lose an upload whose key has `%2F`. The latter also garbles emoji in listings.

The tests keep what these SDKs wrote and read, and not the SDKs, which would be a thousand packages.
