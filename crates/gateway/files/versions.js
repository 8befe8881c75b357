// What keys have held before: hidden versions, those of S3's versioning, and bringing either back.

import { call, get } from "../console/api.js";
import { all, decoded, pages, s3, text } from "./s3.js";
import { encode, pathOf } from "./sign.js";

/**
 * @typedef {{at: string, by: string | null}} Action
 * @typedef {object} Hidden
 * @property {string} key
 * @property {string} version
 * @property {string} id
 * @property {number} size
 * @property {Action} written
 * @property {Action} hidden
 * @property {boolean} lost
 * @property {{version: string} | null} current
 * @property {{place: string, ended: Action, is_doubtful: boolean, is_by_id?: boolean}[] | null} [spells] When it was current.
 * @property {string | null} [key_state]
 * @property {boolean} [hasRivals] It is one of several that its key may be meant to get back.
 *
 * @typedef {{size: number, written: Action, hash: string, versionId?: string, restore?: () => Promise<unknown>}} Earlier
 */

const MOST_IN_A_REQUEST = 100;

/** @param {string} etag */
const unquoted = (etag) => etag.replaceAll('"', "");

/**
 * By key, and the oldest first.
 * @param {string} bucket
 * @param {string} prefix
 * @returns {AsyncGenerator<Hidden>}
 */
async function* hidden(bucket, prefix) {
  const query = new URLSearchParams({ prefix });
  for (;;) {
    const page = await get(`buckets/${encode(bucket)}/hidden?${query}`);
    yield* page.versions;
    if (!page.next) return;
    query.set("after_key", page.next[0]);
    query.set("after_version", page.next[1]);
  }
}

/**
 * The version that its key showed last is the highest. One that is not known to have been shown is low.
 * @param {Hidden} version
 */
function rank({ spells, version }) {
  const sure = spells?.filter((it) => !it.is_doubtful) ?? [];
  return `${sure.length ? 1 : 0}${sure.at(-1)?.place ?? version}`;
}

/**
 * What a key showed last. If a token removed that by its ID, the newer ones that it removed come first:
 * nothing tells a purge from the withdrawal of a bad upload.
 * @param {Hidden[]} versions Of one key, the oldest first.
 */
function lastShown(versions) {
  // One with no spell has only been pruned. A cluster of 0.2.0 gives no list.
  const shown = versions.filter((it) => it.spells?.length !== 0);
  if (!shown.length || shown[0].current) return [];
  const last = shown.reduce((best, it) => (rank(it) > rank(best) ? it : best));
  const spell = last.spells?.at(-1);
  const newer = versions.filter((it) => spell?.is_by_id && it.version > last.version && it.version < spell.place && it.hidden.by === spell.ended.by);
  return [...newer.reverse(), last].map((it) => ({ ...it, hasRivals: newer.length > 0 }));
}

/**
 * What each key that has no object showed last.
 * @param {string} bucket
 * @param {string} prefix
 */
export async function* deleted(bucket, prefix) {
  /** @type {Hidden[]} */
  const ofKey = [];
  for await (const version of hidden(bucket, prefix)) {
    if (ofKey[0]?.key !== version.key) yield* lastShown(ofKey.splice(0));
    ofKey.push(version);
  }
  yield* lastShown(ofKey);
}

/**
 * A key that has changed since it was listed is left alone.
 * @param {string} bucket
 * @param {Hidden[]} versions
 */
export async function undelete(bucket, versions) {
  const missed = [];
  for (let from = 0; from < versions.length; from += MOST_IN_A_REQUEST) {
    const some = versions.slice(from, from + MOST_IN_A_REQUEST);
    const asked = some.map((it) => ({ key: it.key, version: it.version, replaces: it.current?.version, key_state: it.key_state ?? undefined }));
    const outcomes = await call("POST", `buckets/${encode(bucket)}/undelete`, asked);
    missed.push(...some.filter((_, nth) => outcomes[nth] !== "restored").map((it) => it.key));
  }
  if (missed.length) throw new Error(`These have changed meanwhile, or are lost or no longer kept: ${missed.join(", ")}`);
}

/**
 * A key's earlier versions, the newest first, but for those with the bytes that it has now. Only those with a
 * `versionId` can be read as they are.
 * @param {{bucket: string, key: string}} name
 * @param {{etag: string, id: string}} current
 * @param {boolean} mayWrite
 */
export async function earlier({ bucket, key }, { etag, id }, mayWrite) {
  /** @type {Map<string, Earlier>} */
  const found = new Map();
  const query = { versions: "", prefix: key, "encoding-type": "url", "max-keys": "100" };
  for await (const xml of pages({ bucket, query }, { "key-marker": "NextKeyMarker", "version-id-marker": "NextVersionIdMarker" })) {
    for (const it of all(xml, "Version").filter((it) => decoded(it, "Key") === key && text(it, "IsLatest") !== "true")) {
      const versionId = text(it, "VersionId");
      const headers = { "x-amz-copy-source": `${pathOf({ bucket, key })}?versionId=${versionId}`, "if-match": etag };
      const restore = () => s3("PUT", { bucket, key }, { headers });
      const written = { at: text(it, "LastModified"), by: null };
      found.set(versionId, { size: Number(text(it, "Size")), written, hash: unquoted(text(it, "ETag")), versionId, restore });
    }
    if (decoded(xml, "NextKeyMarker") !== key) break;
  }
  const kept = [];
  for await (const it of mayWrite ? hidden(bucket, key) : []) {
    if (it.key !== key) break;
    if (it.version !== it.current?.version) kept.push(it);
  }
  // S3's `null` version has its own ID among the hidden ones. A lost one doesn't say which blob it is.
  const head = found.has("null") && kept.length ? await s3("HEAD", { bucket, key, query: { versionId: "null" } }).catch(() => null) : null;
  const alike = kept.filter((it) => !found.has(it.version) && it.id === head?.header("x-shardtide-content-id"));
  /** @param {Hidden} it */
  const distance = (it) => Math.abs(Date.parse(it.written.at) - Date.parse(found.get("null")?.written.at ?? ""));
  const [asNull] = alike.sort((a, b) => distance(a) - distance(b));
  for (const it of kept) {
    const restore = it.lost ? undefined : () => undelete(bucket, [it]);
    const versionId = it === asNull ? "null" : it.version;
    found.set(versionId, { ...found.get(versionId), size: it.size, written: it.written, hash: it.id, restore });
  }
  const others = [...found.values()].filter((it) => it.hash !== id && it.hash !== unquoted(etag));
  return others.sort((a, b) => +new Date(b.written.at) - +new Date(a.written.at));
}
