# r3-outside-11: one name such as `9:16` stops a whole folder's ZIP

Promise. **Open.** An independent test found it in 0.3.0. It is also known as r3-page-5.

**How it shows.** A folder has a file or subfolder whose name has a colon in second place. Its ZIP gets 400, and on the editors' page nothing is downloaded. A backslash or `//` in one key stops the ZIP of every folder above it.

**Cause.** `is_a_plain_path` (gateway/src/folder_zip.rs) takes any byte before a colon for a drive.

**A fix, untried.** Take only a letter for one.

**Test.** [A script](../../tests/regression/commands/one-file-named-for-its-aspect-ratio-stops-a-folders-zip.py), which is expected to show it.
