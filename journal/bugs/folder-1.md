# folder-1: the editors' page leaves out a folder's symbolic links (open)

**How it shows.** A folder had 15 files, a link to a master and a link to a folder. The page said "15 of 15 files saved".

**Cause.** Browsers don't list them, so a page can't know that they exist. These ways to read a folder were tried, in Chromium 156 and Firefox 157 on Linux:

| in the folder | Chromium, dropped (the entries API) | Chromium's dialog | `showDirectoryPicker`, or a dropped handle | Firefox's dialog |
| --- | --- | --- | --- | --- |
| a link to a file, a folder or nothing | left out | left out | left out, and not found by its name | left out |
| 27 files with odd names, such as `a:b`, `q?` and `CON` | all | all | **5** | all |
| a backslash in a folder's name | kept | [becomes a slash](page-3.md) | left out | kept |
| a name that is not UTF-8 | an entry with no name | left out | an entry with no name | has U+FFFD |
| a folder that the user may not open | an error | left out | an error | the page is given nothing |

`showDirectoryPicker` would silently leave out far more, so it lost. After a dialog, `webkitEntries` is empty.
So Chromium has no dialog for folders any more, which ends three of these faults ([page-3](page-3.md)). No page can end the first: a folder with a link and one without give it the same entries.

**What is done.** Whatever a browser lets the page notice refuses the whole folder ([folder-2](folder-2.md)). Once a folder has been added, the page says what browsers leave out, and points to `put -r`, which follows links.

**Test.** `a_dropped_folders_symbolic_link_is_saved_or_counted_as_not_saved`, which is expected to fail.
