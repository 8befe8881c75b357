// The files that wait to be uploaded, and their progress. Drawing it costs the same for any number of them.

import { $, bar, count, make, number, percent, row, show, size } from "../console/page.js";
import { Failure } from "./s3.js";
import { Conflict, PARALLEL, upload } from "./upload.js";
import { announceChange, button } from "./widgets.js";

/** @typedef {import("./upload.js").Upload & {sent?: number, why?: Error | null}} Job */

const REDRAW_MS = 250;
const MOST_ROWS = 20;

class Batch {
  /** @type {Job[]} The next is last. */
  #waiting = [];
  /** @type {Set<Job>} */
  #active = new Set();
  /** @type {Job[]} */
  #failed = [];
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
    this.#start(jobs);
  }

  stop() {
    this.#waiting = [];
    this.#stop.abort();
    $("uploads").hidden = true;
  }

  replaceAll() {
    this.#retry(this.#failed.filter((job) => job.why instanceof Conflict));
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
      } catch (why) {
        this.#failed.push(Object.assign(job, { why }));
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
    const chosen = new Set(jobs);
    this.#failed = this.#failed.filter((job) => !chosen.has(job));
    for (const job of jobs) {
      if (job.why instanceof Conflict) job.replaces = job.why.etag;
      // The server would refuse the same upload again.
      job.isFresh = job.why instanceof Failure;
    }
    this.#start(jobs);
  }

  /** @param {Job} job */
  #rowOf(job) {
    const name = make("span.name", `${job.bucket}/${job.key}`);
    if (this.#active.has(job)) {
      const why = job.why && make("div.warn", `Trying again: ${job.why.message}`);
      return row("td", [[name, why], `${percent(job.sent / (job.file.size || 1))} of ${size(job.file.size)}`]);
    }
    const [label, kind] = job.why instanceof Conflict ? ["Replace", "writer"] : ["Try again", "retry"];
    return row("td", [[name, make("div.bad", `Not saved: ${job.why.message}`)], button(label, kind, () => this.#retry([job]))]);
  }

  #draw() {
    if (this.#stop.signal.aborted) return;
    const { saved, skipped, bytes } = this.#done;
    const sent = [...this.#active].reduce((sum, job) => sum + job.sent, bytes);
    show("progress", [
      `${number(saved + skipped)} of ${count(this.#total.files, "file")} saved`,
      skipped && `${number(skipped)} already there`,
      this.#failed.length && `${number(this.#failed.length)} not saved`,
      `${size(sent)} of ${size(this.#total.bytes)}`,
    ].filter(Boolean).join(" · "));
    show("progress-bar", bar(this.#total.bytes, ["accent", sent]));
    // Apart, so that no button is replaced in the middle of a click.
    show("failed", this.#failed.slice(0, MOST_ROWS).map((job) => this.#rowOf(job)));
    show("active", [...this.#active].map((job) => this.#rowOf(job)));
    show("more-failed", this.#failed.length > MOST_ROWS && `${number(this.#failed.length - MOST_ROWS)} more were not saved.`);
    show("stop", this.isBusy ? "Stop" : "Close");
    $("replace-all").hidden = !$("failed").querySelector(".writer");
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

$("replace-all").onclick = () => batch.replaceAll();
$("stop").onclick = () => {
  batch.stop();
  batch = new Batch();
};
addEventListener("beforeunload", (event) => batch.isBusy && event.preventDefault());
