// The files that wait to be uploaded, and their progress. Drawing it costs the same for any number of them.

import { $, bar, count, make, number, percent, row, show, size } from "../console/page.js";
import { onPress } from "../console/press.js";
import { Failure } from "./s3.js";
import { Conflict, PARALLEL, upload } from "./upload.js";
import { announceChange, button } from "./widgets.js";

/** @typedef {import("./upload.js").Upload & {sent?: number, why?: Error | null, round?: number}} Job Those that were added together have one `round`. */

const REDRAW_MS = 250;
const FIRST_ROWS = 20;
const MORE_ROWS = 200;

/** @param {Job} job */
const pathOf = (job) => `${job.bucket}/${job.key}`;

/** @param {Job} job */
const labelOf = (job) => make("span.name", pathOf(job));

/** @param {Job} job A browser reads a file only as it was when it was added. */
const isStale = (job) => ["NotReadableError", "NotFoundError"].includes(job.why?.name);

/** @type {(earlier: Job, job: Job) => boolean} For two of one name. */
const isAddedAgain = (earlier, job) => earlier.round !== job.round &&
  (isStale(earlier) || (earlier.file.size === job.file.size && earlier.file.lastModified === job.file.lastModified));

class Batch {
  /** @type {Job[]} The next is last. */
  #waiting = [];
  /** @type {Set<Job>} */
  #active = new Set();
  /** @type {Set<Job>} */
  #failed = new Set();
  /** @type {Map<Job, HTMLElement>} A row stays when its file is tried again, so that the others keep their places. */
  #rows = new Map();
  /** @type {Map<string, Job>} By path. */
  #lastFailed = new Map();
  #rounds = 0;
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
    const round = ++this.#rounds;
    for (const job of jobs) this.#count(Object.assign(job, { round }), 1);
    this.#dropSettledRows();
    this.#start(jobs);
  }

  stop() {
    this.#waiting = [];
    this.#stop.abort();
    $("uploads").hidden = true;
    for (const id of ["failed", "active", "renamed"]) $(id).replaceChildren();
  }

  /** @param {(job: Job) => boolean} isKept */
  keepOnly(isKept) {
    if (![...this.#waiting, ...this.#active, ...this.#failed, ...this.#rows.keys()].some((job) => !isKept(job))) return this;
    const unsent = [...this.#active, ...[...this.#waiting].reverse()].filter(isKept);
    const rest = new Batch();
    this.stop();
    for (const job of [...this.#failed].filter(isKept)) {
      rest.#count(job, 1);
      rest.#fail(job);
    }
    rest.#rounds = this.#rounds;
    // Copies, since those that are being stopped will yet fail.
    if (unsent.length || rest.#failed.size) rest.add(unsent.map((job) => ({ ...job })));
    return rest;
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

  /**
   * @param {Job} job
   * @param {1 | -1} sign
   */
  #count(job, sign) {
    this.#total.files += sign;
    this.#total.bytes += sign * job.file.size;
  }

  /** @param {Job} job */
  #fail(job) {
    this.#failed.add(job);
    this.#lastFailed.set(pathOf(job), job);
    if (this.#rows.has(job)) this.#showFailure(job);
  }

  /** @param {Job} job It has ended, and takes the place of any failure of the same file. */
  #supersede(job) {
    const earlier = this.#lastFailed.get(pathOf(job));
    if (!this.#failed.has(earlier) || !isAddedAgain(earlier, job)) return;
    this.#failed.delete(earlier);
    this.#count(earlier, -1);
    this.#rows.get(earlier)?.remove();
    this.#rows.delete(earlier);
  }

  /** @param {Job[]} jobs */
  #start(jobs) {
    this.#waiting = [...jobs].reverse().concat(this.#waiting);
    if (jobs.length) this.#timer ||= setInterval(() => this.#draw(), REDRAW_MS);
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
        this.#supersede(job);
      } catch (why) {
        this.#supersede(job);
        this.#fail(Object.assign(job, { why }));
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
    const why = isStale(job) ? "The file has changed, or can't be read. Add it again." : job.why.message;
    const limit = job.why instanceof Conflict && make("span.not-writer", " Your token can't replace files.");
    const again = !isStale(job) && button(label, kind, () => this.#retry([job]));
    this.#rows.get(job).replaceChildren(make("td", labelOf(job), make("div.bad", `Not saved: ${why}`, limit)), make("td", again));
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

/** @param {(job: Job) => boolean} isKept */
export const keepOnly = (isKept) => void (batch = batch.keepOnly(isKept));

export function stopUploads() {
  batch.stop();
  batch = new Batch();
}

$("show-failed").onclick = () => batch.showMore();
onPress($("replace-all"), () => batch.replaceAll());
onPress($("stop"), stopUploads);
addEventListener("beforeunload", (event) => batch.isBusy && event.preventDefault());
