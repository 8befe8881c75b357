# r3-outside-15: a ZIP's files are dated hours ahead, or behind

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** Eight hours west of Greenwich, `unzip` dates a new file eight hours in the future.

**Cause.** The gateway writes UTC where the format has local time, and no other date (gateway/src/folder_zip.rs).

**A fix, untried.** Add the extended timestamp, and that of NTFS.

**Test.** [A script](../../tests/regression/commands/a-zips-files-are-dated-hours-ahead.py), which is expected to show it.
