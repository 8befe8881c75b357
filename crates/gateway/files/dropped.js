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

/** @param {FileList} files */
export const chosen = (files) => Array.from(files, (file) => ({ file, path: file.webkitRelativePath || file.name }));

/**
 * If two things of one name are dropped together, Chromium calls the second "name (1)". A page can't tell that
 * from a name that was so already.
 * @param {{path: string}[]} files
 */
export function perhapsRenamed(files) {
  const names = new Set(files.map(({ path }) => path.split("/")[0]));
  return [...names].filter((name) => [...name.matchAll(/ \(\d+\)/g)].some((it) => names.has(name.slice(0, it.index) + name.slice(it.index + it[0].length))));
}
