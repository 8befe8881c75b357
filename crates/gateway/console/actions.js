// What an admin can do. The gateway checks the role; the page only hides what would be refused.

import { call, get } from "./api.js";
import { choose, chosen } from "./map.js";
import { $, few, make, number, row, show, size, time } from "./page.js";
import { onPress } from "./press.js";

/** Runs an action, and shows what it says or why it failed. */
const reporting = (action) => async (event) => {
  event.preventDefault();
  try {
    show("outcome", await action());
  } catch (error) {
    show("outcome", make("span.bad", error.message));
  }
};

/** Keeping a retired node revives its secret, so it must be chosen alone, and not with its domain. */
async function toKeep(names) {
  const { nodes } = await get("status");
  const retired = nodes.filter((n) => n.state === "retired" && names.includes(n.name)).map((n) => n.name);
  if (names.length > 1 && retired.length > 0) {
    throw new Error(`${few(retired, 8)}: retired already. To revive such a node and its secret, choose it alone.`);
  }
  return names;
}

const onChosen = (path, body, outcome) => reporting(async () => {
  const names = body.undo ? await toKeep([...chosen]) : [...chosen];
  const { warning } = await call("POST", path, { names, ...body });
  choose([]);
  return `${few(names, 8)} ${outcome}.${warning ? ` ${warning}` : ""}`;
});

async function setRate() {
  const bytes_per_second = Math.round($("rate-mb").valueAsNumber * 1e6);
  await call("PUT", "repair-rate", { bytes_per_second });
  return `Each node repairs at up to ${size(bytes_per_second)}/s.`;
}

async function preview() {
  const { epoch, changing } = await get("status");
  const plan = await get("epoch/plan");
  const facts = [
    ["Joining", few(plan.joining, 6)],
    ["Leaving", few(plan.leaving, 6)],
    ["Slices to move", number(plan.moved_slices)],
    ["To copy", size(plan.move_bytes)],
    ["To rebuild", size(plan.rebuild_bytes) + (plan.rebuild_bytes
      ? `, for which nodes read ${size(plan.rebuild_read_bytes)} and send ${size(plan.rebuild_network_bytes)}` : "")],
    ["Repair rate", `${size(plan.repair_rate)}/s a node`],
    ["Takes at most", time(plan.bound_seconds)],
    ...plan.fill_at_bound == null ? [] : [["Full by then", `${Math.round(100 * plan.fill_at_bound)}%, with uploads like last week's`]],
    ...plan.read_back_turns > 1 ? [["If much rot is found", time(plan.bound_with_rot_seconds)]] : [],
    ...plan.warning ? [["Warning", plan.warning]] : [],
  ];
  show("forecast", make("table", facts.map((fact) => row("td", fact))));
  show("start", changing ? "Supersede the running change" : "Start the change");
  onPress($("start"), reporting(async () => {
    $("plan").close();
    if ((await get("status")).epoch > epoch) throw new Error("Another change has begun since this preview, so nothing was started.");
    const previewed = { joining: plan.joining, leaving: plan.leaving };
    // Naming the epoch keeps two operators who both click from starting two changes.
    const begun = await call("POST", "epoch/advance", { from: epoch, supersede: changing, previewed });
    const bound = begun.bound_seconds ? ` It takes at most ${time(begun.bound_seconds)}.` : "";
    return `The change to epoch ${begun.epoch} has begun.${bound}`;
  }));
  $("plan").showModal();
}

export function wireActions() {
  $("retire").onclick = onChosen("nodes/retire", {}, "will leave at the next epoch");
  $("keep").onclick = onChosen("nodes/retire", { undo: true }, "will stay");
  $("maintenance").onclick = onChosen("nodes/maintenance", { seconds: 3600 }, "may be away for an hour");
  $("wake").onclick = onChosen("nodes/maintenance", { seconds: 0 }, "left maintenance");
  $("rate").onsubmit = reporting(setRate);
  $("preview").onclick = reporting(preview);
  $("dismiss").onclick = () => $("plan").close();
}

let rateShown;

/** Only when it has changed, so as not to undo the operator's typing. */
export function showRate({ repair_rate: rate }) {
  if (rate !== rateShown) $("rate-mb").value = rate / 1e6;
  rateShown = rate;
}
