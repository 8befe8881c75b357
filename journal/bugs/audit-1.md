# audit-1: `get -r` leaves an empty file with its old date

**Fixed. Found by** an independent check of recorded histories, on 6417779f. a807bacb has it too.

**How it shows.** An empty file, such as a marker that a render is done, gets a new date and is saved again. `get -r` into an earlier copy prints "already there, verified", exits with 0, and leaves the old date.
A file of one byte gets the new date, and so does an empty one in a new folder. By reading, the kept file isn't synced either.

**The promise.** moving.md: "Each file appears whole, verified and with its date", and "Files that have the right bytes are synced and kept".

**Cause.** `fetch` (`shardtide/src/transfer/get_objects.rs`) opens the present file with `Source::open`, which was made for `put`. That takes a size of 0 for an unknown one, as in /proc, and gives a temporary copy.
So `keep` dates and syncs the copy, and the check for other hard links looks at the copy too.

**Fix.** A file that proves to be empty is handed on itself, and not as a temporary copy.

**Cost.** None.

**Tests.** `a_file_that_is_there_already_is_synced_and_its_other_names_keep_their_date`, and [get-r-leaves-an-empty-file-with-its-old-date.py](../../tests/regression/commands/get-r-leaves-an-empty-file-with-its-old-date.py).
