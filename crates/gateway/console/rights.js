// What the signed-in token may do, and where. The gateway checks that; the pages only hide what would be refused.

/**
 * @typedef {{name: string, role: string, scopes: string[], permits?: string[]}} Grant
 * @typedef {{bucket: string, key: string}} Name
 * @typedef {keyof typeof ROLES} Right
 */

const ROLES = {
  list: ["read", "add", "write", "audit", "admin"],
  read: ["read", "add", "write", "admin"],
  add: ["upload", "add", "write", "admin"],
  write: ["write", "admin"],
  open: ["read", "upload", "add", "write", "admin"],
  audit: ["audit", "admin"],
  operate: ["operator", "admin"],
};

/** @type {[role: string, scope: string][]} */
let permits = [];

/** @param {Grant} grant */
export function useGrant({ role, scopes, permits: ofGroups = [] }) {
  const all = [...(scopes.length ? scopes : ["*"]).map((it) => `${role}:${it}`), ...ofGroups];
  permits = all.map((it) => [it.slice(0, it.indexOf(":")), it.slice(it.indexOf(":") + 1)]);
}

/** @type {(right: Right) => string[]} Everything is `*`. */
export const scopesWith = (right) => [...new Set(permits.filter(([role]) => ROLES[right].includes(role)).map(([, scope]) => scope))];

/** @type {(scope: string) => string} */
const startOf = (scope) => (scope === "*" ? "" : scope.includes("/") ? scope : `${scope}/`);

/** @type {(right: Right, name: Name) => boolean} */
export const covers = (right, { bucket, key }) => scopesWith(right).some((it) => `${bucket}/${key}`.startsWith(startOf(it)));

/** @type {(right: Right, place: {bucket: string, prefix: string}) => boolean} For any of its keys. */
export const mayIn = (right, { bucket, prefix }) =>
  covers(right, { bucket, key: prefix }) || scopesWith(right).some((it) => !bucket || startOf(it).startsWith(`${bucket}/${prefix}`));
