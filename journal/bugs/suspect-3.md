# suspect-3: rclone under another name deleted a later master, or the last good copy

**Found by** an independent test.

**How it showed.** With `--user-agent`, rclone got 200 for a passed upload, took the master for its own damaged copy, and deleted it. rclone 1.60 took a lost object for an empty folder, and emptied its own (3b). It did so under its own name too, when its `HEAD` had failed in an outage (3c).

**Cause.** Both guards went by the `User-Agent` alone, and the second only looked for lost objects.

**Fix.** They also go by what rclone does. It gives every upload `x-amz-meta-mtime`, so a signed upload with that is never put before a later one. Its old SDK sends `Accept-Encoding: gzip` and no call ID, and it lists with `max-keys`. Such a client gets 400 for an empty listing of `KEY/` while `KEY` or `KEY.bin` is an object.

A token's setting was not built, since it is no safe default. Nor was a refusal of the deletion that follows a passed upload: the ledger can't tell it from a wanted one, which it would have to refuse for minutes.

**Tests.** `test_also_under_another_name`, and `test_it_is_shown_no_empty_folder_with_an_objects_name_whatever_it_calls_itself`.

**Cost.** The passed uploads of other tools that send `mtime`, such as s3fs, get 400 too. An old rclone can't begin a folder that has an object's name, and its empty listings take two lookups more.

**Left.** Through `crypt` with encrypted file names and plain folder names, an outage still makes an old rclone take an object for a folder.
