// The nodes that have something wrong with them.

import { count, make, number, row, show, time } from "./page.js";

/** A partition can make thousands sick at once. */
const LISTED = 100;

const FAULTS = {
  silent: "no heartbeat",
  crash_loop: "restarting again and again",
  unreachable: "no coordinator can call it",
  read_errors: "disk reads fail or hang",
  write_errors: "disk writes fail or hang",
  stalled: "repair makes no progress",
  cut_off_from_gateways: "no gateway can call it",
  cut_off_from_peers: "other nodes can't call it",
  full: "disk full",
};

export const isSick = (node) => node.fault !== null && node.state !== "retired";

export const trouble = (node) => FAULTS[node.fault] ?? node.fault ?? (node.behind && "may lack slivers");

export function showSick({ nodes }) {
  const sick = nodes.filter((node) => isSick(node) || node.behind);
  sick.sort((a, b) => b.shards - a.shards);
  const line = (node) => row("td", [
    node.name,
    trouble(node) + (node.maintenance_seconds === null ? "" : ", in maintenance"),
    node.fault_seconds === null ? "" : time(node.fault_seconds),
    number(node.shards),
    node.address,
    [node.drive?.device, node.drive?.serial].filter(Boolean).join(" "),
  ]);
  const more = sick.length > LISTED && `The first ${LISTED}; \`shardtide nodes --sick\` lists all.`;
  show("sick-count", sick.length ? make("p.answer.warn", count(sick.length, "node")) : make("p.answer", "None"));
  show("sick", sick.length > 0 && [
    row("th", ["Node", "What is wrong", "For", "Shards", "Address", "Drive"]),
    ...sick.slice(0, LISTED).map(line),
  ]);
  show("sick-more", more);
}
