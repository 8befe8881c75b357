# r3-outside-10: a ZIP with a file and a folder of one name doesn't unpack

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** A bucket has an empty object `day`, as some tools mark a folder, and `day/a.mov`. The ZIP gets 200, and has both. Unpackers make the file, and then fail on all that is in the folder.

**Cause.** Each key is judged alone (gateway/src/folder_zip.rs).

**A fix, untried.** Leave out an empty object that is also a folder, and refuse any other before the first byte.

**Test.** [A script](../../tests/regression/commands/a-zip-with-a-file-and-a-folder-of-one-name-does-not-unpack.py), which is expected to show it.
