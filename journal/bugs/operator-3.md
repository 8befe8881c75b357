# operator-3: after a rebuild, `undelete` sets a key's date back

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** A key was overwritten and deleted before the backup. After a rebuild, the first value came back with its old date.

**Cause.** The note of a deleted key's last value is forgotten by a rebuild, and after 31 days. With no note, an undelete assumed that the key had had no other bytes.

**Fix.** With no note, a version keeps its date only if it is its key's last hidden one.

**Test.** `other_bytes_get_no_older_date_though_the_last_value_is_forgotten`.

**Cost.** None.
