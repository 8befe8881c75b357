# page-3: Add a folder saves a name with a backslash under another name

**Found by** an independent test of the pages.

**Seen.** `F/a\b` was saved as `F/a/b`, and counted as saved.

**Cause.** Chromium turns the backslashes of `webkitRelativePath` into slashes.

**The first fix** took the last part of the path from the file's `name`, which is intact, and refused paths that no disk could have. But `F/sub\dir/plain` and `F/sub/dir/plain` give the page the very same file, so no script can tell them apart.

**The fix.** Chromium has no **Add a folder,** and the page says to drop the folder instead. Dropping keeps every name, and so does Firefox's dialog. `showDirectoryPicker` was tried, and leaves such a folder out: [folder-1](folder-1.md) has the figures.

**Test.** `a_folder_keeps_its_backslashes_in_every_way_that_it_can_be_added`.

**Cost.** In Chromium a folder can't be added by keyboard or touch. Its files can.
