// All that is below a folder: finding any part of a name, and downloading it.

import { get, token } from "../console/api.js";
import { $, make, number, row, size } from "../console/page.js";
import { openDetails } from "./details.js";
import { folderOf } from "./place.js";
import { encode } from "./sign.js";
import { date, viewButton } from "./widgets.js";

/**
 * A Mac may write an accent as a letter of its own.
 * @param {string} text
 */
const plain = (text) => text.normalize("NFC").toLowerCase();

/**
 * The ledger has no index for this, so it goes through the folder's keys, a thousand at a time.
 * @param {import("./place.js").Place} place
 * @param {() => boolean} isWanted
 */
export async function* foundRows({ bucket, prefix, sought }, isWanted) {
  const folder = folderOf(prefix);
  for (let after = "", searched = 0; after !== null && isWanted(); ) {
    /** @type {{objects: {key: string, size: number, modified: string, lost: boolean}[], next: string | null}} */
    const { objects, next } = await get(`buckets/${encode(bucket)}/objects?${new URLSearchParams({ prefix: folder, after })}`);
    for (const { key, size: bytes, modified, lost } of objects) {
      const path = key.slice(folder.length);
      if (!plain(path).includes(plain(sought)) || (path.endsWith("/") && !bytes)) continue;
      yield row("td", [viewButton(path, "name", () => openDetails({ bucket, key })), size(bytes), lost ? make("span.bad", "lost") : date(modified)]);
    }
    [after, searched] = [next, searched + objects.length];
    if (isWanted()) $("shown").textContent = `Searched ${number(searched)} files…`;
  }
}

/** @param {import("./place.js").Place} place */
export function downloadFolder({ bucket, prefix }) {
  // The browser saves the ZIP by itself. Only a refusal is loaded into the frame.
  const frame = Object.assign(make("iframe"), { name: `zip-${Math.random()}`, hidden: true });
  const action = `/for-pages/v1/buckets/${encode(bucket)}/zip?${new URLSearchParams({ prefix: folderOf(prefix) })}`;
  const field = Object.assign(make("input"), { type: "hidden", name: "token", value: token.get() });
  const form = Object.assign(make("form", field), { method: "post", action, target: frame.name });
  document.body.append(frame, form);
  frame.onload = () => {
    if (frame.contentDocument?.URL === "about:blank") return;
    $("problem").textContent = `The folder can't be downloaded: ${frame.contentDocument?.body.textContent || "no gateway has answered"}`;
    frame.remove();
  };
  form.submit();
  form.remove();
}
