// The gateways, the coordinators and the ledger's standbys.

import { key, make, show, time } from "./page.js";

const ROLES = { gateway: "Gateways", coordinator: "Coordinators", standby: "Ledger standbys" };

function chip({ name, state, unready, silent_seconds: silent }) {
  if (state === "dead") return key("dead", `${name}, dead for ${time(silent)}`);
  if (state === "stopped") return key("retired", `${name}, stopped`);
  return unready ? key("retiring", `${name}, not ready (cause: ${unready})`) : key("active", name);
}

export function showProcesses({ processes }) {
  const roles = [...Map.groupBy(processes, (process) => process.role)];
  show("processes", roles.map(([role, all]) => make("div.row", make("b", ROLES[role]), all.map(chip))));
}
