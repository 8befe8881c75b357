// The files in what has been dropped on the page, with their paths.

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
