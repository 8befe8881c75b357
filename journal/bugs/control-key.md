# control-key: a key with a control character makes a listing invalid XML (open)

**Found by** [a review with real clients](s3-clients.md).

**How it shows.** A listing without `encoding-type=url` has `&#x1;`, as S3's has. s3cmd fails, and rclone asks again with the encoding after 42 s. No client is told anything false.

**Why no answer can be right.** XML 1.0 has no spelling for such a character: its production `Char` leaves it out, and a reference must match that too.
Python's parser, which s3cmd uses, was given the character bare, in CDATA, in an entity, and as a reference in a document of version 1.1. It rejected all four.
So a well-formed answer must omit the key, change it or refuse, and [each of those does more harm](s3-clients.md). To refuse such keys when they are written would keep out files and buckets that S3 takes, and mend none that is stored.

**Test.** `a_strict_parser_reads_a_listing_whose_key_has_a_control_character`, which is expected to fail.
