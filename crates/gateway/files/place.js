// Where the user is. It is kept in the URL's fragment, so reloading, bookmarks and Back work.

/** @typedef {{bucket: string, prefix: string, isDeleted?: boolean, sought?: string}} Place */

/** @returns {Place} */
export function here() {
  const fields = new URLSearchParams(location.hash.slice(1));
  return { bucket: fields.get("bucket") ?? "", prefix: fields.get("prefix") ?? "", isDeleted: fields.has("deleted"), sought: fields.get("find") ?? "" };
}

/** @param {Place} place */
export const hrefOf = ({ bucket, prefix, isDeleted, sought }) =>
  `#${new URLSearchParams({ bucket, prefix, ...(sought && { find: sought }) })}${isDeleted ? "&deleted" : ""}`;

/**
 * Up to the last slash, and with it.
 * @param {string} prefix
 */
export const folderOf = (prefix) => prefix.slice(0, prefix.lastIndexOf("/") + 1);

/** @param {string} key */
export const nameOf = (key) => key.slice(key.lastIndexOf("/") + 1);
