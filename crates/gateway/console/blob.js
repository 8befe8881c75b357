// One blob: its health, its references, and its certificate.

import { get } from "./api.js";
import { $, count, few, make, number, show, size, time } from "./page.js";

let newest;

export async function lookUp() {
  const id = $("blob-id").value.trim();
  const own = (newest = Symbol());
  show("blob", make("p.quiet", "Asking the nodes…"));
  try {
    const parts = ["certificate", "health", "references"].map((part) => get(`blobs/${encodeURIComponent(id)}/${part}`));
    const answers = await Promise.all(parts);
    if (own === newest) show("blob", make("p.quiet", id), describe(...answers));
  } catch (error) {
    if (own === newest) show("blob", make("p.bad", error.message));
  }
}

function describe(certificate, { shards, needed, stripes }, references) {
  const least = (field) => stripes.reduce((least, s) => Math.min(least, s[field]), shards);
  const [complete, readable] = [least("complete"), least("readable")];
  const [tone, verdict] =
    readable < needed ? ["bad", "Unreadable"]
    : complete < shards ? ["warn", "Degraded, and readable"]
    : ["good", "Healthy"];
  const referrers = [...references.holds, ...references.names];
  const isCut = references.more_holds || references.more_names;
  return [
    make("p", make(`strong.${tone}`, `${verdict}. `),
      `${size(certificate.size)} in ${count(stripes.length, "stripe")}. `,
      `The worst is complete on ${number(complete)} of ${number(shards)} shards `,
      `and can be read from ${number(readable)}; it takes ${number(needed)}.`),
    make("p.quiet", referrers.length
      ? `Referenced by ${few(referrers, 5)}${isCut ? ", at least" : ""}.`
      : isCut ? "It has too many names to show."
      : `Nothing refers to it: it will be deleted in ${time(references.grace_left_seconds)}.`),
    make("details", make("summary", "Certificate"), make("pre", JSON.stringify(certificate, null, 2))),
  ];
}
