# public-9: `verify` denies a certificate that has a byte order mark

**Found by** an independent test of the commands.

**How it showed.** It said "holds no certificate" of UTF-8 with the mark, and of UTF-16.

**Cause.** The bytes went straight to the JSON parser.

**Fix.** Certificates, settings, secrets and authorities are decoded by `encoding_rs`.

**Test.** `saved_on_windows::a_byte_order_mark_or_the_end_of_a_line_changes_nothing`.

**Cost.** None.
