# tools-1: of two overlapping syncs the slower leaves the old file under the newer one's date (open)

**Found by** an independent test of the clients and connectors.

**How it shows.** `aws s3 sync` is sending a file slowly. A new version of the same size is saved, and a second run sends that and ends first. The first run completes, and every later one skips the file.

**Cause.** An object is dated "by its key's last date if that is later" ([s3.md](../../docs/s3.md#where-it-differs)), and `sync` goes by size and date alone.

**Why it is open.** The second run's object is dated after the file. So any server whose dates never go back, and whose last confirmed write is the key's value, has the old bytes under such a date. Each way out breaks something that is promised:

- To date it by its own beginning, if only in listings, is [outside-4](outside-4.md), and a mirror would then skip the value for good.
- To confirm it and keep the other value is to confirm what is not saved.
- To refuse it fails every overlapping upload, and doesn't help a single put: the SDK sends the old bytes again as a new request.

s3.md says so, and to keep runs from overlapping. [The script](../../repros/tools/overlapping-syncs-leave-an-old-file-with-a-newer-date.py) shows it.

**Test.** `scripts/repros tools-1` runs a form of it that needs no timing, and is expected to show it.
