# cli-8: `put -r` and `get` sent everything again after an interruption

**Found by** an independent test of the command line.

**Seen.** A folder of small frames began again with its first, and a `get` that filled its disk lost all that it had.

**Cause.** Only a file of over 24 MB was looked for before it was sent. `get` removed its partial file after any error that would not pass.

**Fix.** `put` looks for any file of over 64 KiB. `get` removes its file only if that is spoiled or empty, or the blob has gone. A `get` to a stream still starts afresh, since it has no folder to keep anything in.

**Test.** `put_sends_no_small_file_twice_and_get_keeps_what_it_has_when_it_is_refused`.

**Cost.** One more request for each new file of 64 KiB to 24 MB.
