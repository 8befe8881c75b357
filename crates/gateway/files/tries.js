// The uploads in parts that this browser has begun. Once a file is saved, its earlier tries are of no use.
// Anybody else's are left alone, since they may still be sending.

import { s3 } from "./s3.js";

/** @typedef {{bucket: string, key: string}} Name */

/**
 * Where a file's tries are noted. It is a hash, since the note outlasts signing out.
 * @param {Name} name
 */
async function slotOf({ bucket, key }) {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`${bucket}/${key}`));
  return `tries ${btoa(String.fromCharCode(...new Uint8Array(hash)))}`;
}

/** @type {(slot: string) => string[]} */
const triesIn = (slot) => localStorage.getItem(slot)?.split(" ") ?? [];

/**
 * @param {Name} name
 * @param {string} uploadId
 */
export async function noteTry(name, uploadId) {
  const slot = await slotOf(name);
  localStorage.setItem(slot, [...triesIn(slot), uploadId].join(" "));
}

/** @type {(uploadId: string, send: () => Promise<void>) => Promise<unknown>} No tab discards it meanwhile. */
export const whileSending = (uploadId, send) => navigator.locks.request(uploadId, { mode: "shared" }, send);

/**
 * @param {Name} name Of a file that has just been saved.
 * @param {string} [completed] The upload that has saved it.
 */
export async function discardTries({ bucket, key }, completed) {
  const slot = await slotOf({ bucket, key });
  const tries = triesIn(slot).filter((it) => it !== completed);
  localStorage.removeItem(slot);
  for (const uploadId of tries) {
    // One that stays is listed, and can be discarded there.
    const discard = () => s3("DELETE", { bucket, key, query: { uploadId } }).catch(() => {});
    await navigator.locks.request(uploadId, { ifAvailable: true }, (lock) => lock && discard());
  }
}
