// Who has fetched what, for an auditor or an admin.

import { get } from "./api.js";
import { $, count, make, row, show, size } from "./page.js";

/**
 * @typedef {{at: string, by: string, address: string | null, link: string | null, is_copy: boolean, id: string, names: string[], bytes: number}} Read
 * @typedef {{gateway: string, before: string, reads: number | null}} Gap
 */

const MOST_ROWS = 1000;

/** @type {symbol} */
let newest;

/** @param {string} id */
const valueOf = (id) => /** @type {HTMLInputElement} */ ($(id)).value;

function queryAsTyped() {
  const [what, by] = [valueOf("reads-of").replace(/^s3:\/\//, ""), valueOf("reads-by")];
  const query = new URLSearchParams({ since_seconds: String(86400 * Number(valueOf("reads-days"))) });
  const [bucket, ...folders] = what.split("/");
  if (/^[0-9a-f]{64}$/.test(what)) query.set("id", what);
  else if (what) Object.entries({ bucket, prefix: folders.join("/") }).forEach(([name, it]) => query.set(name, it));
  if (by) query.set("by", by);
  return query;
}

/** @param {Read} it */
const line = (it) => row("td", [
  new Date(it.at).toLocaleString(),
  it.link ? `the link ${it.link} of ${it.by}` : it.by,
  it.address,
  `${it.is_copy ? "a copy of " : ""}${it.names.join(", ") || it.id}`,
  size(it.bytes),
]);

/** @param {Gap} it */
const warning = (it) => make("p.bad", `The record lacks ${it.reads ?? "some"} of the reads through ${it.gateway} before ${new Date(it.before).toLocaleString()}.`);

export async function findReads() {
  const [own, query] = [(newest = Symbol()), queryAsTyped()];
  /** @type {{reads: Read[], gaps: Gap[]}} */
  const all = { reads: [], gaps: [] };
  show("reads");
  show("reads-note", "Searching…");
  try {
    for (let isDone = false; !isDone; ) {
      const { reads, gaps, next } = await get(`reads?${query}`);
      if (own !== newest) return;
      all.reads.push(...reads);
      all.gaps.push(...gaps);
      query.set("after", next);
      isDone = !next || all.reads.length >= MOST_ROWS;
      const found = next ? `These are the first ${count(all.reads.length, "read")}. \`shardtide reads\` shows them all.` : `${count(all.reads.length, "read")}.`;
      if (isDone) show("reads-note", make("p.quiet", found), all.gaps.slice(0, MOST_ROWS).map(warning));
    }
    show("reads", all.reads.length > 0 && row("th", ["when", "who", "from", "what", "asked for"]), all.reads.map(line));
  } catch (error) {
    if (own === newest) show("reads-note", make("p.bad", error.message));
  }
}
