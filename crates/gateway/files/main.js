// The editors' page: signing in, and its controls.

import { get, token } from "../console/api.js";
import { $, few, show } from "../console/page.js";
import { covers, mayIn, scopesWith, useGrant } from "../console/rights.js";
import { wireSignOn } from "../console/sign-on.js";
import { chosen, dropped, perhapsRenamed } from "./dropped.js";
import { downloadFolder } from "./folder.js";
import { showKey } from "./key.js";
import { showListing } from "./listing.js";
import { folderOf, here, hrefOf, nameOf } from "./place.js";
import { enqueue, isUploading, keepOnly, stopUploads } from "./queue.js";
import { disownLinks, s3, useKey } from "./s3.js";
import { hideUnfinished, showUnfinished } from "./unfinished.js";
import { announceChange, attempt, input, isChromium } from "./widgets.js";

const flags = document.body.classList;

/** Ends the listeners of one sign-in. */
let signedIn = new AbortController();

/** @param {import("./place.js").Place} place It is listed again if the user is there already. */
function go(place) {
  if (location.hash === hrefOf(place)) announceChange();
  else location.hash = hrefOf(place);
}

/** @type {(id: string, action: () => unknown) => void} */
const onSubmit = (id, action) => $(id).addEventListener("submit", (event) => {
  event.preventDefault();
  attempt(action);
});

function refresh() {
  const place = here();
  flags.toggle("has-bucket", Boolean(place.bucket));
  flags.toggle("may-read", covers("read", { bucket: place.bucket, key: folderOf(place.prefix) }));
  flags.toggle("may-add", mayIn("add", place));
  flags.toggle("may-write", mayIn("write", place));
  $("deleted").ariaPressed = String(place.isDeleted);
  showListing(place);
  hideUnfinished();
  // The listing says why, if this fails.
  if (place.bucket && flags.contains("may-add") && !isUploading()) showUnfinished(place).catch(() => {});
}

/** @type {Record<string, string>} */
const READS_NO_FILES = {
  operator: "An operator's token reads no files. It works in the console.",
  monitor: "A monitor's token reads no files. It works in the console.",
  audit: "An auditor's token reads no files. It works in the console.",
};

async function enter() {
  if (!isSecureContext) throw new Error("This page needs HTTPS. Ask for the gateway's https:// address.");
  const [grant, key] = await Promise.all(["whoami", "access-key"].map(get));
  useGrant(grant);
  if (!scopesWith("open").length) throw new Error(READS_NO_FILES[grant.role] ?? `${grant.name} is in no group that has files. Ask an admin.`);
  useKey(key);
  flags.toggle("makes-no-links", Boolean(grant.no_links));
  keepOnly((name) => covers("open", name));
  show("sign-out", `Sign out ${grant.name}`);
  document.querySelector("main").hidden = $("s3-key").hidden = $("sign-out").hidden = false;
  const arrive = () => {
    show("problem");
    input("search").value = here().sought || nameOf(here().prefix);
    refresh();
  };
  addEventListener("hashchange", arrive, { signal: signedIn.signal });
  addEventListener("files-changed", refresh, { signal: signedIn.signal });
  arrive();
}

function signIn() {
  $("sign-in").hidden = true;
  enter().catch((error) => askForToken(error.message));
}

/** @param {string} why */
function askForToken(why) {
  signedIn.abort();
  signedIn = new AbortController();
  document.querySelector("dialog").close();
  document.querySelector("main").hidden = $("s3-key").hidden = $("sign-out").hidden = true;
  show("renamed");
  show("refusal", why);
  $("sign-in").hidden = false;
}

/** @param {Promise<{file: File, path: string}[]> | {file: File, path: string}[]} files */
async function addHere(files) {
  const { bucket, prefix } = here();
  if (!bucket) throw new Error("Open a bucket first.");
  if (!flags.contains("may-add")) throw new Error("Your token can only read.");
  $("opening").hidden = false;
  const found = await Promise.resolve(files).finally(() => ($("opening").hidden = true));
  // For a name that isn't UTF-8, Chromium gives none, and Firefox one with U+FFFD.
  const unread = found.find(({ path }) => !nameOf(path) || path.includes("\ufffd"));
  if (unread) throw new Error(`Nothing was added, since the browser can't read the name of ${unread.path || "a file"}. Is it not UTF-8?`);
  if (found.some(({ path }) => path.includes("/"))) $("no-links").hidden = false;
  enqueue(found.map(({ file, path }) => ({ file, bucket, key: folderOf(prefix) + path })));
  hideUnfinished();
  return found;
}

/** @param {DataTransfer} transfer */
async function addDropped(transfer) {
  const names = perhapsRenamed(await addHere(dropped(transfer)));
  if (names.length) show("renamed", `Check the name of ${few(names, 3)}: if two things that are dropped together have one name, the browser adds a number to the second.`);
}

// Chromium's dialog leaves out or renames some of a folder's files, and says nothing. Dropping doesn't.
$("add-folder").hidden = input("folder").disabled = isChromium;
$("drop-folder").hidden = !isChromium;

for (const id of ["files", "folder"]) {
  $(`add-${id}`).onclick = () => input(id).click();
  input(id).onchange = () => {
    attempt(() => addHere(chosen(input(id).files)));
    input(id).value = "";
  };
}
addEventListener("token-refused", (/** @type {CustomEvent<string>} */ event) => {
  token.forget();
  askForToken(event.detail);
});
addEventListener("dragover", (event) => {
  event.preventDefault();
  flags.add("dragging");
});
addEventListener("dragleave", () => flags.remove("dragging"));
addEventListener("drop", (event) => {
  event.preventDefault();
  flags.remove("dragging");
  attempt(() => addDropped(event.dataTransfer));
});

$("deleted").onclick = () => go({ ...here(), isDeleted: !here().isDeleted, sought: "" });
$("search-below").onclick = () => go({ bucket: here().bucket, prefix: folderOf(here().prefix), sought: input("search").value });
$("zip").onclick = () => attempt(() => downloadFolder(here()));
$("s3-key").onclick = () => attempt(showKey);
$("new-folder").onclick = () => {
  const name = prompt("The new folder's name. It is kept once it has a file.")?.replace(/^\/+|\/+$/g, "");
  if (name) go({ bucket: here().bucket, prefix: `${folderOf(here().prefix)}${name}/` });
};
$("sign-out").onclick = () => {
  if (isUploading() && !confirm("Sign out, and stop the uploads?")) return;
  stopUploads();
  disownLinks();
  token.forget();
  location.reload();
};
onSubmit("find", () => go({ ...here(), sought: "", prefix: folderOf(here().prefix) + input("search").value }));
onSubmit("new-bucket", async () => {
  const bucket = input("bucket-name").value.trim();
  // With a slash it would name an object, and overwrite that.
  if (!/^[a-z0-9.-]{3,63}$/.test(bucket)) throw new Error("A bucket's name has 3 to 63 small letters, digits, dots or hyphens.");
  await s3("PUT", { bucket });
  go({ bucket, prefix: "" });
});
onSubmit("sign-in", () => {
  token.set(input("token").value.trim());
  input("token").value = "";
  signIn();
});

wireSignOn().then(() => {
  if (token.get() || !isSecureContext) signIn();
  else $("sign-in").hidden = false;
});
