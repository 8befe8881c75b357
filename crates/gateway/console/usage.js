// Whose the bytes are: the largest buckets, groups and tokens, and those that are nearest to their quotas.

import { get } from "./api.js";
import { $, make, percent, row, show, size } from "./page.js";

/**
 * @typedef {{objects: number, bytes: number}} Amount
 * @typedef {{kind: string, name: string, current: Amount, noncurrent: Amount, hidden: Amount, unfinished: Amount, quota: {bytes: number} | null}} Account
 */

const REFRESH_MS = 15_000;
const MOST_ROWS = 50;
let [askedAt, askedBy] = [-Infinity, ""];

/** @param {Account} it */
const kept = (it) => it.current.bytes + it.noncurrent.bytes + it.unfinished.bytes;

/** @param {Account} it */
const fill = (it) => (it.quota ? kept(it) / it.quota.bytes || Number(!it.quota.bytes) : 0);

/** @param {Account} it */
const isNearlyFull = (it) => fill(it) >= 0.9;

/** @param {Account} it */
function line(it) {
  const quota = it.quota && make(isNearlyFull(it) ? "span.bad" : "span", it.quota.bytes ? `${percent(fill(it))} of ${size(it.quota.bytes)}` : "0 B");
  return row("td", [it.kind, it.name, ...[it.current, it.noncurrent, it.hidden, it.unfinished].map(({ bytes }) => size(bytes)), quota]);
}

/** @param {string} name That of the token which is signed in. */
export async function showUsage(name) {
  if (name === askedBy && performance.now() - askedAt < REFRESH_MS) return;
  if (name !== askedBy) show("usage");
  [askedAt, askedBy] = [performance.now(), name];
  try {
    /** @type {{accounts: Account[], is_counting: boolean}} */
    const { accounts, is_counting: isCounting } = await get("usage");
    if (name !== askedBy) return;
    accounts.sort((a, b) => Number(isNearlyFull(b)) - Number(isNearlyFull(a)) || kept(b) - kept(a));
    show("usage", row("th", ["", "", "current", "noncurrent", "hidden", "unfinished", "quota"]), accounts.slice(0, MOST_ROWS).map(line));
    const more = accounts.length > MOST_ROWS ? "`shardtide usage` shows the rest." : "";
    $("usage-note").textContent = isCounting ? "The first count is under way, so these figures are too low." : more;
  } catch (error) {
    $("usage-note").textContent = `This may be out of date: ${error.message}`;
  }
}
