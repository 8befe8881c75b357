// One file: playing it, its certificate, a link to share, and its versions.

import { get } from "../console/api.js";
import { $, make, row, size } from "../console/page.js";
import { nameOf } from "./place.js";
import { link, s3 } from "./s3.js";
import { encode } from "./sign.js";
import { earlier } from "./versions.js";
import { anchor, announceChange, attempt, button, date, viewButton } from "./widgets.js";

/** @typedef {{bucket: string, key: string}} Name */

const DAY = 86400;
const LIFETIMES = { "for an hour": 3600, "for a day": DAY, "for a week": 7 * DAY };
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
  element.onerror = () => element.replaceWith(make("p.quiet", "The browser can't show this file. Download it, or open a link to it in a player."));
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
    Object.assign(field, { value: await downloadLink(target, Number(lifetime.value)), hidden: false }).select();
  });
  const terms = make("span.quiet", "Anybody who has it can download this file, while your token works.");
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
 * @param {string} etag
 */
async function history(name, etag) {
  const versions = await earlier(name, etag, document.body.classList.contains("may-write"));
  const rows = versions.map(async ({ written, versionId, restore, size: bytes }) => row("td", [
    date(written.at) + (written.by ? `, by ${written.by}` : ""),
    size(bytes),
    [
      versionId && anchor("Download", await downloadLink(versionOf(name, versionId), DAY)),
      restore && button("Bring back", "writer.restore", async () => {
        await restore().finally(announceChange);
        await openDetails(name);
      }),
    ],
  ]));
  return [make("h3", "Earlier versions"), rows.length ? make("table.versions", await Promise.all(rows)) : make("p.quiet.versions", "None.")];
}

/** @param {import("./sign.js").Target} shown */
async function download(shown) {
  const save = anchor("Download", await downloadLink(shown, DAY), "a.download");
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
    if (!confirm(`Delete ${name.key}?`)) return;
    await s3("DELETE", name, { headers: { "if-match": etag } }).finally(announceChange);
    dialog.close();
  });
  const facts = make("span.quiet.facts", `${size(Number(header("content-length")))} · uploaded ${date(header("last-modified"))}`);
  body.append(make("div",
    await preview(shown, header("content-type") ?? ""),
    make("div.row.toolbar", facts, await download(shown), remove),
    sharing(target),
  ));
  body.append(...(await certificate(name, header("x-shardtide-content-id"))));
  body.append(...(await history(name, etag)));
}

// Or a video would play on.
dialog.onclose = () => dialog.open || dialog.replaceChildren();
