// Elements that several parts of the page use.

import { $, make } from "../console/page.js";
import { onPress } from "../console/press.js";

/** @param {string} id */
export const input = (id) => /** @type {HTMLInputElement} */ ($(id));

/** @param {string | number} when */
export const date = (when) => new Date(when).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {string} when */
export const exactDate = (when) => new Date(when).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const isChromium = "userAgentData" in navigator;

export const mayWrite = () => document.body.classList.contains("may-write");

/** @type {(label: string, href: string, kind?: string) => HTMLAnchorElement} */
export const anchor = (label, href, kind = "a") => Object.assign(make(kind, label), { href });

/**
 * Runs what the user has asked for, and shows why if it fails.
 * @param {() => unknown} action
 */
export async function attempt(action) {
  const alert = () => document.querySelector("dialog[open] .problem") ?? $("problem");
  alert().textContent = "";
  try {
    await action();
  } catch (error) {
    alert().textContent = error instanceof Error ? error.message : String(error);
  }
}

/** @type {(label: string, kind: string, action: () => unknown) => HTMLButtonElement} */
export const button = (label, kind, action) => onPress(make(`button.${kind}`, label), () => attempt(action));

/** @type {typeof button} It only shows or hides something, so any click will do. */
export const viewButton = (label, kind, action) => Object.assign(make(`button.${kind}`, label), { onclick: () => attempt(action) });

/** Has the folder listed again. */
export const announceChange = () => void dispatchEvent(new Event("files-changed"));

/**
 * The next items, which leaves the rest for later.
 * @template T
 * @param {AsyncIterator<T>} items
 * @param {number} most
 */
export async function take(items, most) {
  /** @type {T[]} */
  const taken = [];
  while (taken.length < most) {
    const next = await items.next();
    if (next.done) break;
    taken.push(next.value);
  }
  return taken;
}
