// The map of the fleet. Its elements are made once, and only recoloured while the nodes stay the
// same, which is what keeps thousands of them quick.

import { isSick, trouble } from "./health.js";
import { $, count, key, make, number, percent, show, size, time } from "./page.js";

const LOOKS = ["active", "joining", "healing", "retiring", "retired", "maintenance", "sick", "dead"];
const SMALL_FLEET = 80;
const WEEK = 7 * 24 * 3600;

/** The names of the nodes that the operator has picked. */
export const chosen = new Set();

let nodes = new Map();
let tiles = new Map();
let laidOut = "";

function look(node) {
  if (node.state === "retired") return "retired";
  if (node.maintenance_seconds !== null) return "maintenance";
  if (node.state === "dead") return "dead";
  if (isSick(node)) return "sick";
  return node.state === "active" && (node.unready_slices > 0 || node.behind) ? "healing" : node.state;
}

function describe(node) {
  return [
    `${node.name}, at ${node.address} in ${node.domain}`,
    `${node.state}; ${count(node.shards, "shard")}; ${size(node.stored_bytes)} of ${size(node.capacity)}`,
    node.fill !== null && `${percent(node.fill)} full`,
    node.unready_slices > 0 && `${count(node.unready_slices, "slice")} unready`,
    node.dead_seconds === null && trouble(node),
    node.dead_seconds !== null && `dead for ${time(node.dead_seconds)}`,
    node.maintenance_seconds !== null && `maintenance ends in ${time(node.maintenance_seconds)}`,
  ].filter(Boolean).join("\n");
}

export function showMap(status) {
  const present = status.nodes.filter((n) => n.state !== "retired" || n.dead_seconds <= WEEK);
  nodes = new Map(present.map((node) => [node.name, node]));
  const layout = JSON.stringify(present.map((node) => [node.name, node.domain]));
  if (layout !== laidOut) layOut(present);
  laidOut = layout;
  for (const node of present) {
    const [tile, className] = [tiles.get(node.name), `node ${look(node)}`];
    if (tile.className !== className) tile.className = className;
  }
  const byLook = Map.groupBy(present, look);
  const seen = LOOKS.filter((look) => byLook.has(look));
  show("legend", seen.map((look) => key(look, `${number(byLook.get(look).length)} ${look}`)));
}

function layOut(present) {
  const inOrder = new Intl.Collator("en", { numeric: true }).compare;
  const sorted = present.toSorted((a, b) => inOrder(a.domain, b.domain) || inOrder(a.name, b.name));
  const domains = [...Map.groupBy(sorted, (node) => node.domain)];
  const alone = domains.filter(([, members]) => members.length === 1).map(([, [node]]) => node);
  tiles = new Map();
  const boxes = domains.filter(([, members]) => members.length > 1).map((d) => box("div", ...d));
  if (alone.length) boxes.push(box("div.loose", "each in a domain of its own", alone));
  $("map").replaceChildren(...boxes);
  $("map").classList.toggle("small", present.length <= SMALL_FLEET);
  choose([...chosen].filter((name) => nodes.has(name)));
}

function box(kind, label, members) {
  const names = members.map((node) => node.name);
  const title = Object.assign(make("button", label), { onclick: () => toggle(names) });
  for (const name of names) {
    const tile = make("button", name);
    tile.onclick = () => toggle([name]);
    tile.onpointerenter = tile.onfocus = () => (tile.title = describe(nodes.get(name)));
    tiles.set(name, tile);
  }
  return make(`${kind}.domain`, title, make("div", names.map((name) => tiles.get(name))));
}

function toggle(names) {
  const drop = names.every((name) => chosen.has(name));
  choose(drop ? [...chosen].filter((name) => !names.includes(name)) : [...chosen, ...names]);
}

export function choose(names) {
  chosen.clear();
  names.forEach((name) => chosen.add(name));
  tiles.forEach((tile, name) => (tile.ariaPressed = chosen.has(name)));
  show("chosen", chosen.size ? `${count(chosen.size, "node")} chosen` : "Click nodes, or a domain's name.");
  for (const id of ["retire", "keep", "maintenance", "wake"]) $(id).disabled = chosen.size === 0;
}
