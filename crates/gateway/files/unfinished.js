// Uploads that have been left unfinished, as by a reload.

import { $, make, row } from "../console/page.js";
import { s3 } from "./s3.js";
import { unfinished } from "./upload.js";
import { announceChange, button, date, take } from "./widgets.js";

const MOST_ROWS = 50;
let latest = 0;

export function hideUnfinished() {
  $("unfinished").hidden = true;
  latest++;
}

/** @param {import("./place.js").Place} place */
export async function showUnfinished({ bucket, prefix }) {
  const turn = ++latest;
  const uploads = await take(unfinished(bucket, prefix), MOST_ROWS);
  if (turn !== latest) return;
  $("unfinished-rows").replaceChildren(...uploads.map(({ key, id, began }) => {
    const discard = button("Discard", "discard", async () => {
      if (!confirm(`Discard what has been sent of ${key}? Somebody may still be sending it.`)) return;
      await s3("DELETE", { bucket, key, query: { uploadId: id } }).finally(announceChange);
    });
    return row("td", [make("span.name", key), `begun ${date(began)}`, discard]);
  }));
  $("unfinished").hidden = !uploads.length;
}
