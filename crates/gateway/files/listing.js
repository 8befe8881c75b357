// The buckets, a folder, or its deleted files. Rows are fetched as they are asked for, so a folder's size doesn't matter.

import { get } from "../console/api.js";
import { $, make, number, row, size } from "../console/page.js";
import { onPress } from "../console/press.js";
import { covers, scopesWith } from "../console/rights.js";
import { openDetails } from "./details.js";
import { foundRows } from "./folder.js";
import { folderOf, hrefOf, nameOf } from "./place.js";
import { all, decoded, pages, s3, text } from "./s3.js";
import { encode } from "./sign.js";
import { deleted, undelete } from "./versions.js";
import { anchor, announceChange, attempt, button, date, mayWrite, take, viewButton } from "./widgets.js";

/** @typedef {import("./place.js").Place} Place */

const PAGE = 200;

const UNSEEN = "You can add files here, but not see them.";
const UNCONFIRMED = "The latest changes are not saved yet, so files that seem to be back may still be deleted. Look again later.";

/** @type {AsyncGenerator<HTMLElement>} The rows that are being shown. An answer for any others is late. */
let current;

/** @type {WeakMap<Element, import("./versions.js").Hidden>} What each row of deleted files can bring back. */
const restorable = new WeakMap();

/** A token that has scopes can list only those. */
async function* bucketRows() {
  const scopes = scopesWith("open");
  const buckets = all((await s3("GET", {})).xml, "Bucket").map((it) => text(it, "Name"));
  for (const bucket of buckets) {
    const narrow = covers("read", { bucket, key: "" }) ? [] : scopes.filter((it) => it.startsWith(`${bucket}/`));
    for (const scope of covers("open", { bucket, key: "" }) ? [bucket, ...narrow] : narrow) {
      yield row("td", [anchor(scope, hrefOf({ bucket, prefix: scope.slice(bucket.length + 1) }), "a.name")]);
    }
  }
}

/** @param {Place} place */
async function* fileRows({ bucket, prefix }) {
  if (isOnlyForUploads({ bucket, prefix })) return;
  const query = { "list-type": "2", prefix, delimiter: "/", "encoding-type": "url", "max-keys": String(PAGE) };
  const skip = folderOf(prefix).length;
  for await (const xml of pages({ bucket, query }, { "continuation-token": "NextContinuationToken" })) {
    for (const folder of all(xml, "CommonPrefixes").map((it) => decoded(it, "Prefix"))) {
      yield row("td", [anchor(folder.slice(skip), hrefOf({ bucket, prefix: folder }), "a.name"), "", ""]);
    }
    for (const it of all(xml, "Contents")) {
      const [key, bytes] = [decoded(it, "Key"), Number(text(it, "Size"))];
      // Some tools mark a folder with an empty object.
      if (key.length === skip && !bytes) continue;
      yield row("td", [viewButton(key.slice(skip) || key, "name", () => openDetails({ bucket, key })), size(bytes), date(text(it, "LastModified"))]);
    }
  }
}

/** @param {Place} place */
async function* deletedRows({ bucket, prefix }) {
  if (!mayWrite()) throw new Error("Your token can't see deleted files. Ask somebody whose token may write.");
  for await (const it of deleted(bucket, prefix)) {
    // The row stays, so that the others keep their places.
    const restore = button("Bring back", "restore", async () => {
      await undelete(bucket, [it]).catch((error) => {
        announceChange();
        throw error;
      });
      restorable.delete(line);
      restore.replaceWith(make("span.good", "Brought back"));
    });
    const line = row("td", [
      make("span.name", it.key.slice(folderOf(prefix).length)),
      size(it.size),
      `${it.hasRivals ? `the version of ${date(it.written.at)}, ` : ""}deleted ${date(it.hidden.at)}${it.hidden.by ? ` by ${it.hidden.by}` : ""}`,
      it.lost ? make("span.bad", "lost") : restore,
    ]);
    if (!it.lost) restorable.set(line, it);
    yield line;
  }
}

/**
 * An undelete that was refused may have taken effect in the ledger alone, which takes its file off the list.
 * @param {Place} place
 */
async function isUnconfirmed({ bucket, prefix, isDeleted }) {
  return Boolean(bucket && isDeleted && (await get(`buckets/${encode(bucket)}/hidden?${new URLSearchParams({ prefix })}`)).is_unconfirmed);
}

/** @param {Place} place */
function showPath(place) {
  const links = [anchor("Buckets", "#")];
  const folders = place.prefix.split("/").slice(0, -1);
  for (const [depth, name] of place.bucket ? [place.bucket, ...folders].entries() : []) {
    const prefix = folders.slice(0, depth).map((it) => `${it}/`).join("");
    links.push(anchor(name || " ", hrefOf({ ...place, prefix, sought: "" }), "a.name"));
  }
  $("path").replaceChildren(...links);
}

/** @type {(place: Place) => boolean} */
const isOnlyForUploads = ({ bucket, prefix: key }) => covers("add", { bucket, key }) && !covers("read", { bucket, key });

/** @param {Place} place */
export async function showListing(place) {
  /** @type {AsyncGenerator<HTMLElement>} */
  const rows = (current = !place.bucket ? bucketRows() : place.sought ? foundRows(place, () => rows === current) : place.isDeleted ? deletedRows(place) : fileRows(place));
  const [kind, sought] = [place.isDeleted ? "deleted files" : "files here", nameOf(place.prefix)];
  const none = !place.bucket ? "No buckets." : place.sought ? `No file below this folder has “${place.sought}” in its name.` : isOnlyForUploads(place) ? UNSEEN : sought ? `No ${kind} have a name that begins with “${sought}”.` : `No ${kind}.`;
  const table = $("entries");
  const showMore = async () => {
    $("more").hidden = $("restore-all").hidden = true;
    $("shown").textContent = "Loading…";
    const load = async () => ({ page: await take(rows, PAGE), isInDoubt: await isUnconfirmed(place) });
    const loaded = await load().catch((error) => {
      if (rows === current) $("shown").replaceChildren(make("span.bad", `This could not be listed: ${error.message}`));
    });
    if (!loaded || rows !== current) return;
    const { page, isInDoubt } = loaded;
    table.append(...page);
    const [shown, hasMore] = [table.childElementCount, page.length === PAGE];
    $("more").hidden = !hasMore;
    $("restore-all").hidden = !(place.isDeleted && shown);
    $("shown").textContent = !shown ? none : hasMore ? `The first ${number(shown)}` : `${number(shown)} in all`;
    if (isInDoubt) $("shown").replaceChildren(make("span.bad", UNCONFIRMED));
  };
  $("more").onclick = showMore;
  const restoreShown = async () => {
    const shown = Array.from(table.children).flatMap((line) => restorable.get(line) ?? []);
    await undelete(place.bucket, shown.filter((it) => !it.hasRivals));
    if (shown.some((it) => it.hasRivals)) throw new Error("Some files are listed with several versions. Bring back the one that you want of each.");
  };
  onPress($("restore-all"), () => attempt(() => restoreShown().finally(announceChange)));
  showPath(place);
  table.replaceChildren();
  await showMore();
}
