// The files that wait to be uploaded, and their progress. Drawing it costs the same for any number of them.

import { $, bar, count, make, number, percent, row, show, size } from "../console/page.js";
import { onPress } from "../console/press.js";
import { Failure } from "./s3.js";
import { Conflict, PARALLEL, upload } from "./upload.js";
import { announceChange, button } from "./widgets.js";

/** @typedef {import("./upload.js").Upload & {sent?: number, why?: Error | null}} Job */

const REDRAW_MS = 250;
const FIRST_ROWS = 20;
const MORE_ROWS = 200;

/** @param {Job} job */
const labelOf = (job) => make("span.name", `${job.bucket}/${job.key}`);

class Batch {
  /** @type {Job[]} The next is last. */
  #waiting = [];
  /** @type {Set<Job>} */
  #active = new Set();
  /** @type {Set<Job>} */
  #failed = new Set();
  /** @type {Map<Job, HTMLElement>} A row stays when its file is tried again, so that the others keep their places. */
  #rows = new Map();
  #mostRows = FIRST_ROWS;
  #stop = new AbortController();
  #total = { files: 0, bytes: 0 };
  #done = { saved: 0, skipped: 0, bytes: 0 };
  #timer = 0;

  get isBusy() {
    return this.#active.size > 0;
  }

  /** @param {Job[]} jobs */
  add(jobs) {
    this.#total.files += jobs.length;
    for (const job of jobs) this.#total.bytes += job.file.size;
    this.#dropSettledRows();
    this.#start(jobs);
  }

  stop() {
    this.#waiting = [];
    this.#stop.abort();
    $("uploads").hidden = true;
    $("failed").replaceChildren();
  }

  replaceAll() {
    const jobs = [...this.#failed].filter((job) => job.why instanceof Conflict);
    const unseen = jobs.filter((job) => !this.#rows.has(job)).length;
    if (unseen && !confirm(`Replace ${count(jobs.length, "file")}? The list doesn't show ${number(unseen)} of them.`)) return;
    this.#retry(jobs);
    this.#dropSettledRows();
  }

  showMore() {
    this.#mostRows += MORE_ROWS;
    this.#draw();
  }

  /** @param {Job[]} jobs */
  #start(jobs) {
    this.#waiting = [...jobs].reverse().concat(this.#waiting);
    this.#timer ||= setInterval(() => this.#draw(), REDRAW_MS);
    while (this.#waiting.length && this.#active.size < PARALLEL) this.#work();
    this.#draw();
  }

  async #work() {
    while (this.#waiting.length) {
      const job = /** @type {Job} */ (this.#waiting.pop());
      this.#active.add(Object.assign(job, { sent: 0, why: null }));
      try {
        const outcome = await upload(job, {
          signal: this.#stop.signal,
          onGain: (bytes) => (job.sent += bytes),
          onWait: (why) => (job.why = why),
        });
        this.#done[outcome]++;
        this.#done.bytes += job.file.size;
        this.#settle(job, "Saved");
      } catch (why) {
        this.#failed.add(Object.assign(job, { why }));
        if (this.#rows.has(job)) this.#showFailure(job);
      }
      this.#active.delete(job);
    }
    if (this.isBusy) return;
    clearInterval(this.#timer);
    this.#timer = 0;
    this.#draw();
    announceChange();
  }

  /** @param {Job[]} jobs */
  #retry(jobs) {
    for (const job of jobs) {
      this.#failed.delete(job);
      this.#settle(job, "Saving…");
      if (job.why instanceof Conflict) job.replaces = job.why.etag;
      // The server would refuse the same upload again.
      job.isFresh = job.why instanceof Failure;
    }
    this.#start(jobs);
  }

  /**
   * @param {Job} job
   * @param {string} state
   */
  #settle(job, state) {
    this.#rows.get(job)?.replaceChildren(make("td", labelOf(job), make("div.quiet", state)), make("td"));
  }

  /** @param {Job} job */
  #showFailure(job) {
    const [label, kind] = job.why instanceof Conflict ? ["Replace", "writer"] : ["Try again", "retry"];
    // A browser reads a file only as it was when it was added.
    const isStale = ["NotReadableError", "NotFoundError"].includes(job.why.name);
    const why = isStale ? "The file has changed, or can't be read. Add it again." : job.why.message;
    const again = !isStale && button(label, kind, () => this.#retry([job]));
    this.#rows.get(job).replaceChildren(make("td", labelOf(job), make("div.bad", `Not saved: ${why}`)), make("td", again));
  }

  #dropSettledRows() {
    for (const [job, line] of this.#rows) {
      if (this.#failed.has(job)) continue;
      line.remove();
      this.#rows.delete(job);
    }
  }

  #drawFailures() {
    let listed = [...this.#rows.keys()].filter((job) => this.#failed.has(job)).length;
    for (const job of this.#failed) {
      if (listed >= this.#mostRows) break;
      if (this.#rows.has(job)) continue;
      this.#rows.set(job, $("failed").appendChild(make("tr")));
      this.#showFailure(job);
      listed++;
    }
    const unlisted = this.#failed.size - listed;
    show("more-failed", unlisted > 0 && `${number(unlisted)} more were not saved.`);
    $("show-failed").hidden = !unlisted;
    $("replace-all").hidden = !$("failed").querySelector(".writer");
  }

  #draw() {
    if (this.#stop.signal.aborted) return;
    const { saved, skipped, bytes } = this.#done;
    const sent = [...this.#active].reduce((sum, job) => sum + job.sent, bytes);
    show("progress", [
      `${number(saved + skipped)} of ${count(this.#total.files, "file")} saved`,
      skipped && `${number(skipped)} already there`,
      this.#failed.size && `${number(this.#failed.size)} not saved`,
      `${size(sent)} of ${size(this.#total.bytes)}`,
    ].filter(Boolean).join(" · "));
    show("progress-bar", bar(this.#total.bytes, ["accent", sent]));
    this.#drawFailures();
    show("active", [...this.#active].map((job) => row("td", [
      [labelOf(job), job.why && make("div.warn", `Trying again: ${job.why.message}`)],
      `${percent(job.sent / (job.file.size || 1))} of ${size(job.file.size)}`,
    ])));
    show("stop", this.isBusy ? "Stop" : "Close");
    $("uploads").hidden = false;
  }
}

let batch = new Batch();

/** @param {Job[]} jobs */
export function enqueue(jobs) {
  if (!jobs.length) throw new Error("That has no files.");
  batch.add(jobs);
}

export const isUploading = () => batch.isBusy;

$("show-failed").onclick = () => batch.showMore();
onPress($("replace-all"), () => batch.replaceAll());
onPress($("stop"), () => {
  batch.stop();
  batch = new Batch();
});
addEventListener("beforeunload", (event) => batch.isBusy && event.preventDefault());
