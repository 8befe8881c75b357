// The files in what has been dropped on the page or chosen in a dialog, with their paths.

/** Chromium freezes the page until it has opened every file that it has been asked for. */
const AT_ONCE = 50;

/**
 * @param {FileSystemEntry} entry
 * @returns {Promise<{file: File, path: string}[]>}
 */
async function filesOf(entry) {
  const refuse = () => {
    throw new Error(`Nothing was added, since the browser can't open ${entry.fullPath.slice(1)}. Is a name there not UTF-8?`);
  };
  // Chromium gives no name for one that isn't UTF-8, and such a folder would list its parent without end.
  if (!entry.name) refuse();
  if (entry.isFile) {
    const file = await new Promise((got, failed) => /** @type {FileSystemFileEntry} */ (entry).file(got, failed)).catch(refuse);
    return [{ file, path: entry.fullPath.slice(1) }];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  const found = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const entries = await new Promise((got, failed) => reader.readEntries(got, failed)).catch(refuse);
    if (!entries.length) return found.flat(2);
    for (let from = 0; from < entries.length; from += AT_ONCE) {
      found.push(await Promise.all(entries.slice(from, from + AT_ONCE).map(filesOf)));
    }
  }
}

/** @param {DataTransfer} transfer */
export async function dropped(transfer) {
  const each = Array.from(transfer.items).filter((item) => item.kind === "file").map((item) => {
    const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
    return entry?.isDirectory ? filesOf(entry) : [{ file, path: file.name }];
  });
  return (await Promise.all(each)).flat();
}

/**
 * Chromium turns the backslashes of a path into slashes. A file's name still has its own, but a folder's
 * show only if they leave paths that no disk could have.
 * @param {FileList} files
 */
export function chosen(files) {
  const found = Array.from(files, (file) => ({ file, path: file.webkitRelativePath.slice(0, -file.name.length) + file.name }));
  const byPath = new Map(found.map(({ file, path }) => [path, file]));
  for (const { file, path } of found.filter((it) => it.file.webkitRelativePath)) {
    const folders = path.split("/").slice(0, -1);
    const isOdd = folders.some((name, depth) => depth && (["", ".", ".."].includes(name) || byPath.has(folders.slice(0, depth + 1).join("/"))));
    if (isOdd || byPath.get(path) !== file) {
      throw new Error(`Nothing was added, since the browser misnames ${path}. Drop the folder on this page instead.`);
    }
  }
  return found;
}
