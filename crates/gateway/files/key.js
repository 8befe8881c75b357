// The signed-in token's key for S3, for somebody who has no `shardtide` command.

import { get } from "../console/api.js";
import { $, make, row } from "../console/page.js";
import { exactDate, viewButton } from "./widgets.js";

export async function showKey() {
  const [key, grant] = await Promise.all(["access-key", "whoami"].map(get));
  const dialog = /** @type {HTMLDialogElement} */ ($("details"));
  const fields = { "Access key": key.access_key, "Secret key": key.secret_key, Region: "shardtide" };
  dialog.replaceChildren(
    make("div.row", make("h2", "Your key for S3"), viewButton("Close", "close", () => dialog.close())),
    make("p.quiet", `It can do all that you can${grant.expires ? `, until ${exactDate(grant.expires)}` : ""}, so give it to nobody. Your operator has the address for S3.`),
    make("table.s3-key", Object.entries(fields).map(([name, value]) => row("td", [name, make("code", value)]))),
  );
  dialog.showModal();
}
