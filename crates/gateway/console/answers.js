// The three questions, and the epochs that have been.

import { bar, count, few, key, make, number, percent, row, show, size, time } from "./page.js";

export function showAnswers(status, { scopes }) {
  const { epoch, blobs, bytes, shards, tolerate } = status;
  const code = `${number(shards)} shards, f = ${tolerate}, ${status.code}`;
  show("summary", `Epoch ${epoch} · ${count(blobs, "blob")}, ${size(bytes)} · ${code}`);
  show("warnings", [...status.warnings, ...status.secret_warnings].map((warning) => make("p.banner.warn", warning)));
  const untold = make("p.quiet", "A token with a scope is shown no lost blobs. Look a blob up to see its health.");
  show("safety", make("h2", "Is the data safe?"), safety(status, scopes.length > 0), scopes.length > 0 && untold);
  show("change", make("h2", "When will this change finish?"), change(status));
  show("unplug", make("h2", "Which machines can be unplugged?"), unplug(status));
  show("space", make("h2", "How full is the fleet?"), space(status));
  show("epochs", epochs(status));
}

function safety({ epoch, margin_shards: margin, tolerate, nodes_can_fail: spare, lost_blobs: lost }, isScoped) {
  if (epoch === 0) return make("p.answer.quiet", "No committee yet");
  const failed = tolerate - margin;
  const [tone, answer] =
    lost.length > 0 ? ["bad", `No: at least ${count(lost.length, "blob")} lost`]
    : margin < 0 ? ["bad", "At risk: beyond f"]
    : spare === 0 ? ["bad", isScoped ? "No node can fail" : "Yes, but no node can fail"]
    : [2 * margin < tolerate ? "warn" : "good", `${isScoped ? "" : "Yes: "}${count(spare, "more node")} can fail`];
  return [
    make(`p.answer.${tone}`, answer),
    bar(Math.max(tolerate, failed), ["dead", failed], ["accent", Math.max(margin, 0)]),
    key("dead", `${count(failed, "shard")} failed`),
    key("accent", `${Math.max(margin, 0)} to spare, of ${tolerate}`),
    make("p.quiet", "In the worst volume. A shard counts as failed until it has healed."),
  ];
}

function change({ change, changes, epoch, next_change_seconds: next }) {
  if (!change) {
    const when = next === null ? "when you say so" : `by itself in ${time(next)}`;
    const skipped = changes.at(-1)?.gave_up_on ?? [];
    return [
      make("p.answer", "No change is running"),
      make("p.quiet", `Epoch ${epoch} has settled. The next starts ${when}.`),
      skipped.length > 0 && make("p.warn", `The last change gave up on ${few(skipped, 5)}.`),
    ];
  }
  const { copied_bytes: copied, rebuilt_bytes: rebuilt, left_bytes: left } = change;
  const { elapsed_seconds: elapsed, left_seconds: seconds, bound_seconds: bound } = change;
  const [tone, answer] = change.blocked
    ? [".bad", "It can't finish"]
    : change.late ? [".bad", `Late: in about ${time(Math.max(seconds, 1))}`]
    : [elapsed + seconds > 0.99 * bound ? ".warn" : "", `In about ${time(Math.max(seconds, 1))}`];
  const stage =
    left === 0 ? "finishing"
    : change.left_to_rebuild_bytes > left / 100 ? "rebuilding what no living node has"
    : "copying";
  return [
    make(`p.answer${tone}`, answer),
    bar(copied + rebuilt + left, ["healing", copied], ["maintenance", rebuilt]),
    key("healing", `${size(copied)} copied`),
    key("maintenance", `${size(rebuilt)} rebuilt`),
    key("retired", `${size(left)} to go`),
    make("p", `Switched ${time(elapsed)} ago; ${stage}. The bound is ${time(bound)}.`),
    make("p.quiet", `Waiting for ${change.waiting_for}.`),
  ];
}

function unplug({ unplug: machines, nodes }) {
  const whole = machines.filter((machine) => machine.in_use === 0);
  const disks = machines.filter((machine) => machine.in_use > 0).flatMap((m) => m.retired);
  const waiting = nodes.filter((node) => node.leaving && node.state !== "retired").length;
  const tags = (texts) => texts.length > 0 && make("div.tags", texts.map((t) => make("span", t)));
  return [
    whole.length ? make("p.answer.good", count(whole.length, "machine")) : make("p.answer", "None"),
    tags(whole.map(({ host, retired }) => `${host} (${retired.join(", ")})`)),
    disks.length > 0 && make("p.quiet", "These nodes can stop, but their machines are in use:"),
    tags(disks),
    waiting > 0 && make("p.quiet", `Wait for ${count(waiting, "node")} still retiring.`),
  ];
}

function space({ fill, refuse_uploads_at: mark, nodes }) {
  const [tone, colour] =
    fill >= mark ? [".bad", "dead"] : fill >= mark - 0.1 ? [".warn", "retiring"] : ["", "accent"];
  const holders = nodes.filter((node) => node.shards > 0);
  const condemned = holders.reduce((sum, node) => sum + node.condemned_bytes, 0);
  return [
    make(`p.answer${tone}`, fill >= mark ? `${percent(fill)}: no uploads` : percent(fill)),
    bar(1, [colour, fill], ["active", Math.max(mark - fill, 0)]),
    key(colour, "used"),
    key("active", `for uploads, up to ${percent(mark)}`),
    key("retired", "for repair"),
    condemned > 0 && make("p.quiet", `${size(condemned)} awaits deletion, and counts as free.`),
  ];
}

function epochs({ changes, epoch }) {
  const line = (change) => row("td", [
    `${change.epoch}`,
    change.began_seconds_ago < 60 ? "just now" : `${time(60 * Math.floor(change.began_seconds_ago / 60))} ago`,
    change.took_seconds !== null ? time(change.took_seconds)
      : change.epoch === epoch ? "running" : "superseded",
    time(change.bound_seconds),
    size(change.move_bytes),
    size(change.rebuild_bytes),
    change.gave_up_on.length ? few(change.gave_up_on, 2) : "",
  ]);
  const head = row("th", ["Epoch", "Began", "Took", "Bound", "Planned to copy", "To rebuild", "Gave up on"]);
  return [head, ...changes.toReversed().map(line)];
}
