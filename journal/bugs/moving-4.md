# moving-4: an object is stored with other bytes' ETag

**Found by** an independent test of the HTTP API.

**How it showed.** An upload in parts was given the ETag of the key's last value. A reader of that got 304, and a stale `If-Match` passed.

**Cause.** Only the ETag of a small object that came in one request, or that the cluster had, was checked.

**The first fix.** An ETag in the form of an MD5 is checked by reading the bytes back, up to 256 MiB. One that can't be checked is refused if the key has had it with other bytes: in its last value, a noncurrent version or a hidden one. Until an upgrade to version 12 is finished, only the current value is compared.

That check comes before the edit, so two requests at once both passed it, eight times of eight. The transaction now also compares with the value that it replaces, and gives the new bytes another ETag if those clash.

That left values that the ledger had forgotten. We had thought that a false ETag looks like a mirror's true one, since it depends on where the parts ended. But the mirror can say where.

**The fix.** The gateway [computes every ETag](../../crates/gateway/src/etag.rs), and refuses a given one that differs. An object's details have its parts' sizes, the mirror sends those, and the copy keeps them.
If the original doesn't know them, the copy gets an ETag of its own, and the mirror says so. The search of a key's earlier values has gone, with the check in the transaction and in `CopyObject`. Coordinators answer `IsEtagTaken` for one more release, from the last value alone, since the gateways of a fleet that is being upgraded still ask.

MD5 reads 600 MB a second, so a terabyte takes half an hour. A request reads for 5 s and then gets 503, the gateway keeps the hash's state, and the next request goes on. Another gateway begins again.

| option | why not |
| --- | --- |
| Send the original's parts, and hash them as they arrive | They may be 5 GiB, and [need to be short](public-18.md). A blob that the copy has is not sent at all. |
| Keep the state in the ledger | A blob that exists has no upload to keep it in. |

**Cost.** The copy reads back each object of over 24 MB that came through S3, also when it is only renamed. By arithmetic that more than halves the speed of one such object, and several are read side by side. `CopyObject` has a call less.

**Left.** A false ETag that an earlier release has taken stays on its object.

**Tests.** `false_etags::`.
