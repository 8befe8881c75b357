// One file: playing it, its certificate, a link to share, and its versions.

import { get } from "../console/api.js";
import { $, make, row, size } from "../console/page.js";
import { nameOf } from "./place.js";
import { link, s3 } from "./s3.js";
import { encode } from "./sign.js";
import { earlier } from "./versions.js";
import { anchor, announceChange, attempt, button, date, exactDate, mayWrite, viewButton } from "./widgets.js";

/** @typedef {{bucket: string, key: string}} Name */

const DAY = 86400;
const LIFETIMES = { "for an hour": 3600, "for a day": DAY, "for a week": 7 * DAY };
const UNPLAYABLE = "The browser can't show this file. Download it, or open a link to it in a player.";
const UNSEEN = "Your token can't see the versions that are kept for undoing mistakes. Ask somebody whose token may write.";
const dialog = /** @type {HTMLDialogElement} */ ($("details"));

/** @type {(name: Name, versionId: string | null | undefined) => import("./sign.js").Target} */
const versionOf = (name, versionId) => ({ ...name, query: versionId ? { versionId } : {} });

/** @type {(target: import("./sign.js").Target, seconds: number) => Promise<string>} */
const downloadLink = (target, seconds) => {
  const disposition = `attachment; filename*=UTF-8''${encode(nameOf(target.key))}`;
  return link({ ...target, query: { ...target.query, "response-content-disposition": disposition } }, seconds);
};

/**
 * @param {import("./sign.js").Target} target
 * @param {string} type Many tools store none, so the name counts too.
 */
async function preview(target, type) {
  const plays = /^(video|audio)\//.test(type) || /\.(mp4|m4v|mov|webm|mkv|wav|mp3|flac)$/i.test(target.key);
  if (!plays && !/\.(png|jpe?g|gif|webp|avif)$/i.test(target.key)) return null;
  const element = Object.assign(make(plays ? "video" : "img"), { controls: true, preload: "metadata", alt: "" });
  // The element doesn't say whether the gateway has refused it.
  element.onerror = async () => {
    if (!element.isConnected) return;
    const why = await s3("HEAD", target).then(() => UNPLAYABLE, (error) => `This file can't be shown: ${error.message}`);
    element.replaceWith(make("p.quiet", why));
  };
  element.src = await link(target, DAY);
  return element;
}

/** @param {import("./sign.js").Target} target */
function sharing(target) {
  const lifetime = make("select", Object.entries(LIFETIMES).map(([label, seconds]) => new Option(label, String(seconds))));
  lifetime.ariaLabel = "How long the link works";
  const field = Object.assign(make("input.link"), { readOnly: true, hidden: true, ariaLabel: "Link" });
  lifetime.onchange = () => (field.hidden = true);
  const share = viewButton("Make a link", "share", async () => {
    // Signing asks nobody, and would give a dead link once the token has ended.
    field.hidden = true;
    await s3("HEAD", target);
    Object.assign(field, { value: await downloadLink(target, Number(lifetime.value)), hidden: false }).select();
  });
  const lasts = target.query.versionId && " Deleting or replacing the file doesn't stop that.";
  const terms = make("span.quiet", "Anybody who has it can download this file, while your token works.", lasts);
  return [make("h3", "Share"), make("div.row", share, lifetime, terms), field];
}

/**
 * @param {Name} name
 * @param {string} id
 */
async function certificate({ key }, id) {
  const json = JSON.stringify(await get(`blobs/${id}/certificate`), null, 2);
  const save = anchor("Download the certificate", `data:application/json,${encodeURIComponent(json)}`, "a.certificate");
  save.download = `${nameOf(key)}.certificate.json`;
  return [make("h3", "Certified"), make("p.quiet.id", `Content ID (BLAKE3) ${id}`), make("p", save)];
}

/**
 * @param {Name} name
 * @param {{etag: string, id: string}} current
 */
async function history(name, current) {
  const versions = await earlier(name, current, mayWrite());
  const rows = versions.map(async ({ written, hash, versionId, restore, size: bytes }) => row("td", [
    exactDate(written.at) + (written.by ? `, by ${written.by}` : ""),
    size(bytes),
    Object.assign(make("code", hash.slice(0, 8)), { title: "The beginning of a hash of its bytes" }),
    [
      versionId && await download(versionOf(name, versionId), "a"),
      restore && button("Bring back", "writer.restore", async () => {
        await restore().finally(announceChange);
        await openDetails(name);
      }),
    ],
  ]));
  const table = rows.length > 0 && make("table.versions", await Promise.all(rows));
  const words = mayWrite() ? !table && "None." : UNSEEN;
  return [make("h3", "Earlier versions"), table, words && make("p.quiet.versions", words)].filter(Boolean);
}

/**
 * @param {import("./sign.js").Target} shown
 * @param {string} kind
 */
async function download(shown, kind) {
  const save = anchor("Download", await downloadLink(shown, DAY), kind);
  // Otherwise a refusal would take the page's place.
  save.onclick = (event) => {
    event.preventDefault();
    attempt(() => s3("HEAD", shown).then(() => location.assign(save.href)));
  };
  return save;
}

/** @param {Name} name */
export async function openDetails(name) {
  // A slow answer fills its own element, which by then another file's may have replaced.
  const body = make("div");
  const problem = Object.assign(make("p.bad.problem"), { role: "alert" });
  dialog.replaceChildren(make("div.row", make("h2.name", name.key), viewButton("Close", "close", () => dialog.close())), problem, body);
  dialog.showModal();

  const { header } = await s3("HEAD", name);
  const [etag, target] = [header("etag"), versionOf(name, header("x-amz-version-id"))];
  // The gateway takes `etag` for `If-Match`.
  const shown = { ...target, query: { ...target.query, etag } };
  const remove = button("Delete", "writer.delete", async () => {
    const links = target.query.versionId ? " The bucket keeps its versions, so links to it may work until they expire." : "";
    if (!confirm(`Delete ${name.key}?${links}`)) return;
    await s3("DELETE", name, { headers: { "if-match": etag } }).finally(announceChange);
    dialog.close();
  });
  const facts = make("span.quiet.facts", `${size(Number(header("content-length")))} · uploaded ${date(header("last-modified"))}`);
  body.append(make("div",
    await preview(shown, header("content-type") ?? ""),
    make("div.row.toolbar", facts, await download(shown, "a.download"), remove),
    !document.body.classList.contains("makes-no-links") && sharing(target),
  ));
  const id = header("x-shardtide-content-id");
  body.append(...(await certificate(name, id)));
  body.append(...(await history(name, { etag, id })));
}

// Or a video would play on.
dialog.onclose = () => dialog.open || dialog.replaceChildren();
