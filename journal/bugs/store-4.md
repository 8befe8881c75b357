# store-4: on flash, a lost checkpoint took memory for every sliver, and revived holes

**How it showed.** 20,000 of 20,000 slivers ended up in the memtables, which for 20 TB is over 100 GB. Of a released slice 199 of 200 slivers were
claimed again, and were holes.

**Cause.** Without a checkpoint every kept segment was replayed, by its headers alone. The records of removals had long been punched out.

**Fix.** Without a checkpoint no kept segment is replayed. The slice files are adopted and [audited](store-5.md), and the salvage, which checks bytes and
is bounded, finds the rest, newest segment first.

**Tests.** `lost_checkpoint.rs`.

**Cost.** After such a start the slivers that were only in the log's tail count as lacking until the salvage has come to them.

**An independent check** read the start without a checkpoint, ran the soak and the power cuts over it, and found nothing.
