// Uploading one file. All that a resumption needs is on the server, so any gateway and any tab can do it.

import { get } from "../console/api.js";
import { covers } from "../console/rights.js";
import { Failure, all, bytesOf, changed, decoded, isConfirmed, pages, readsAsSafe, s3, text } from "./s3.js";
import { discardTries, noteTry, whileSending } from "./tries.js";
import { isChromium } from "./widgets.js";

/**
 * @typedef {object} Upload
 * @property {File} file
 * @property {string} bucket
 * @property {string} key
 * @property {string} [replaces] The ETag of the object that it may overwrite.
 * @property {boolean} [isFresh] It continues no earlier upload.
 *
 * @typedef {object} Observer
 * @property {AbortSignal} signal
 * @property {(bytes: number) => void} onGain Negative when a part has to be sent again.
 * @property {(why: Error | null) => void} onWait
 *
 * @typedef {{etag: string, checksum: string}} Part
 */

const MIB = 1 << 20;
const USUAL_PART = 32 * MIB;
/** S3's limits. */
const LEAST_PART = 5 * MIB;
const MOST_PARTS = 10_000;
const MTIME = "x-amz-meta-mtime";
/** Browsers open six connections to a host, and browsing needs some. This also bounds the parts in memory. */
export const PARALLEL = 4;

/** The key has another object, or one that isn't known to be the same. */
export class Conflict extends Error {
  /** @param {string} etag */
  constructor(etag) {
    super("A file with this name is already there.");
    this.etag = etag;
  }
}

/** A request is cut off again and again, as by a proxy that limits its time. */
class TooLong extends Error {}

/** @param {Error} error */
const unlessTooLong = (error) => {
  if (!(error instanceof TooLong)) throw error;
};

/** Both shrink for as long as the page is open, once a request has proved too long. */
let [slots, partSize] = [PARALLEL, USUAL_PART];
let busySlots = 0;
/** @type {((value: void) => void)[]} */
const waiters = [];

/** @type {<T>(work: () => Promise<T>) => Promise<T>} */
const inSlot = async (work) => {
  if (busySlots < slots) busySlots++;
  else await new Promise((wake) => waiters.push(wake));
  try {
    return await work();
  } finally {
    const next = busySlots <= slots && waiters.shift();
    if (next) next();
    else busySlots--;
  }
};

/** @param {Blob} blob */
const sha256 = async (blob) => crypto.subtle.digest("SHA-256", await bytesOf(blob));

/** @param {Blob} blob */
const checksumOf = async (blob) => btoa(String.fromCharCode(...new Uint8Array(await sha256(blob))));

/**
 * Those that are `kept`, and the rest of the file in parts of about the `wanted` size.
 * @param {File} file
 * @param {number} wanted
 * @param {Blob[]} [kept]
 */
function slicesOf(file, wanted, kept = []) {
  const start = kept.reduce((sum, it) => sum + it.size, 0);
  const size = Math.max(wanted, Math.ceil((file.size - start) / (MOST_PARTS - kept.length) / MIB) * MIB);
  const rest = Array.from({ length: Math.ceil((file.size - start) / size) || 1 }, (_, nth) => start + nth * size);
  return [...kept, ...rest.map((at) => file.slice(at, at + size))];
}

/**
 * Throws unless the whole file is still these slices, with these checksums. Firefox reads whatever is there at the
 * moment, and only a stream shows that the file has grown.
 * @param {File} file
 * @param {Blob[]} slices
 * @param {string[]} checksums
 */
async function checkUnchanged(file, slices, checksums) {
  // It refuses to read a file that has changed.
  if (isChromium) return;
  const reader = file.stream().getReader();
  let rest = new Blob();
  for (const [index, { size }] of slices.entries()) {
    /** @type {BlobPart[]} */
    const chunks = [rest];
    for (let read = rest.size; read < size; ) {
      const { value } = await reader.read();
      if (!value) throw changed();
      chunks.push(value);
      read += value.length;
    }
    const held = new Blob(chunks);
    if ((await checksumOf(held.slice(0, size))) !== checksums[index]) throw changed();
    rest = new Blob([await held.slice(size).arrayBuffer()]);
  }
  if (rest.size || !(await reader.read()).done) throw changed();
}

/**
 * @param {string} bucket
 * @param {string} prefix
 * @param {import("./s3.js").Options} [options]
 */
export async function* unfinished(bucket, prefix, options) {
  const markers = { "key-marker": "NextKeyMarker", "upload-id-marker": "NextUploadIdMarker" };
  for await (const xml of pages({ bucket, query: { uploads: "", prefix, "encoding-type": "url" } }, markers, options)) {
    yield* all(xml, "Upload").map((it) => ({ key: decoded(it, "Key"), id: text(it, "UploadId"), began: text(it, "Initiated") }));
  }
}

class Transfer {
  #upload;
  #observer;
  #slices;
  /** Its token couldn't look at the key when the page was loaded. It may have gained rights since. */
  #isBlind;
  hasResumed = false;

  /**
   * @param {Upload} upload
   * @param {Observer} observer
   */
  constructor(upload, observer) {
    this.#upload = upload;
    this.#observer = observer;
    this.#isBlind = covers("add", upload) && !covers("read", upload);
    this.#slices = slicesOf(upload.file, partSize);
  }

  /**
   * @param {string} method
   * @param {Record<string, string>} query
   * @param {import("./s3.js").Options} options
   */
  #call(method, query, options) {
    return s3(method, { ...this.#upload, query }, { ...options, ...this.#observer });
  }

  /**
   * Whether the key has this very file, undamaged. Throws if it has another, which may not be replaced.
   * @param {boolean} [hasClashed] The server has refused to save it, for what the key has.
   * @returns {Promise<boolean>}
   */
  async isThere(hasClashed = false) {
    if (this.#isBlind && !hasClashed) return false;
    const found = await this.#call("HEAD", {}, { headers: { "x-amz-checksum-mode": "ENABLED" } }).catch((error) => {
      if (hasClashed && error.status === 403) throw new Conflict("");
      if (error.status !== 404) throw error;
    });
    if (!found) {
      this.#upload.replaces = undefined;
      return false;
    }
    const [etag, checksum] = [found.header("etag") ?? "", found.header("x-amz-checksum-sha256")];
    if (etag === this.#upload.replaces) return false;
    const hasSize = Number(found.header("content-length")) === this.#upload.file.size;
    if (!(hasSize && checksum && (await this.#hasChecksum(checksum)))) throw new Conflict(etag);
    const id = found.header("x-shardtide-content-id") ?? "";
    if (await readsAsSafe(id, this.#observer)) return (await isConfirmed(this.#upload, id, this.#observer)) || this.isThere(hasClashed);
    this.#upload.replaces = etag;
    return false;
  }

  /** @param {string} checksum The key's. */
  async #hasChecksum(checksum) {
    const { file } = this.#upload;
    const [usual, count] = [slicesOf(file, USUAL_PART), Number(checksum.split("-")[1])];
    if (!count) return usual.length === 1 && checksum === (await checksumOf(file));
    const digests = [];
    for (const slice of count === usual.length ? usual : await this.#savedSlices()) {
      this.#observer.signal.throwIfAborted();
      if (slice.size > usual[0].size) return false;
      digests.push(await sha256(slice));
    }
    return checksum === `${await checksumOf(new Blob(digests))}-${digests.length}`;
  }

  /** The file, cut where the parts of the key's object end. */
  async #savedSlices() {
    const slices = [];
    for (let at = 0, hasMore = true; hasMore; ) {
      /** @type {Record<string, string>} */
      const headers = { "x-amz-object-attributes": "ObjectParts", "x-amz-part-number-marker": String(slices.length) };
      const { xml } = await this.#call("GET", { attributes: "" }, { headers });
      for (const part of all(xml, "Part")) slices.push(this.#upload.file.slice(at, (at += Number(text(part, "Size")))));
      hasMore = text(xml, "IsTruncated") === "true";
    }
    return slices;
  }

  /**
   * @param {Blob} body
   * @param {Record<string, string>} query
   * @param {AbortController} round Is aborted if this is too long.
   * @param {Record<string, string>} [more]
   * @returns {Promise<Part>}
   */
  #put(body, query, round, more) {
    let [sent, cuts, hasBegun] = [0, 0, false];
    /** @param {number} bytes */
    const onSent = (bytes) => {
      this.#observer.onGain(bytes - sent);
      [sent, hasBegun] = [bytes, hasBegun || bytes > 0];
    };
    const shorten = () => {
      const shorter = Math.max(LEAST_PART, Math.floor(body.size / 2 / MIB) * MIB);
      if (slots === 1 && slicesOf(this.#upload.file, shorter)[0].size >= body.size) return;
      [slots, partSize] = [1, Math.min(partSize, shorter)];
      round.abort(new TooLong());
    };
    /** @param {Error | null} why */
    const onWait = (why) => {
      this.#observer.onWait(why);
      cuts = hasBegun && why instanceof Failure && !why.status ? cuts + 1 : 0;
      hasBegun = false;
      // One cut may be a gateway that has stopped. In an outage a short request gets no answer either.
      if (cuts >= 2) get("whoami").then(shorten, () => {});
    };
    const signal = AbortSignal.any([this.#observer.signal, round.signal]);
    return inSlot(async () => {
      signal.throwIfAborted();
      const checksum = await checksumOf(body);
      if (body === this.#upload.file) await checkUnchanged(this.#upload.file, [body], [checksum]);
      const headers = { ...more, "x-amz-checksum-sha256": checksum };
      const answer = await s3("PUT", { ...this.#upload, query }, { body, headers, signal, onSent, onWait }).catch((error) => {
        if (error instanceof TooLong) onSent(0);
        throw error;
      });
      return { etag: answer.header("etag") ?? "", checksum };
    });
  }

  /**
   * The parts of an upload by their index, or none if any of them, or its date, is not this file's. If they
   * have become shorter on the way, the file is cut likewise.
   * @param {string} uploadId
   * @param {string} mtime
   */
  async #matchingParts(uploadId, mtime) {
    /** @type {Part[]} */
    const parts = [];
    let [matched, slices, hasShrunk] = [0, slicesOf(this.#upload.file, USUAL_PART), false];
    const listing = pages({ ...this.#upload, query: { uploadId } }, { "part-number-marker": "NextPartNumberMarker" }, this.#observer);
    try {
      const begun = await this.#call("GET", { uploadId, "max-parts": "1" }, {});
      if ((begun.header(MTIME) ?? mtime) !== mtime) return [];
      search: for await (const xml of listing) {
        for (const part of all(xml, "Part")) {
          this.#observer.signal.throwIfAborted();
          const [index, checksum] = [Number(text(part, "PartNumber")) - 1, text(part, "ChecksumSHA256")];
          const size = Number(text(part, "Size"));
          const isShorter = size >= LEAST_PART && size < slices[index]?.size;
          const cut = isShorter ? slicesOf(this.#upload.file, size, slices.slice(0, index)) : slices;
          const slice = cut[index];
          if (!slice || checksum !== (await checksumOf(slice))) {
            // Later ones may be left from before they shrank.
            if (hasShrunk) break search;
            return [];
          }
          [slices, hasShrunk] = [cut, hasShrunk || isShorter];
          parts[index] = { etag: text(part, "ETag"), checksum };
          matched += slice.size;
          this.#observer.onGain(slice.size);
        }
      }
      if (parts.length) this.#slices = slices;
      return parts;
    } catch (error) {
      if (error instanceof Failure && error.status === 404) return [];
      throw error;
    } finally {
      this.#observer.onGain(-matched);
    }
  }

  /** @param {Record<string, string>} attributes */
  async #resumeOrBegin(attributes) {
    const { bucket, key, isFresh } = this.#upload;
    const newestFirst = [];
    for await (const found of isFresh || this.#isBlind ? [] : unfinished(bucket, key, this.#observer)) {
      if (found.key !== key) break;
      newestFirst.unshift(found.id);
    }
    for (const uploadId of newestFirst) {
      const parts = await this.#matchingParts(uploadId, attributes[MTIME]);
      this.hasResumed = parts.length > 0;
      if (this.hasResumed) return { uploadId, parts };
    }
    const begun = await this.#call("POST", { uploads: "" }, { headers: { ...attributes, "x-amz-checksum-algorithm": "SHA256" } });
    const uploadId = text(begun.xml, "UploadId");
    await noteTry(this.#upload, uploadId);
    return { uploadId, parts: /** @type {Part[]} */ ([]) };
  }

  /**
   * Adds those that are missing, and says whether none has proved too long.
   * @param {string} uploadId
   * @param {Part[]} parts
   */
  async #sendParts(uploadId, parts) {
    const [left, round] = [this.#slices.entries(), new AbortController()];
    const work = async () => {
      for (const [index, slice] of left) parts[index] ??= await this.#put(slice, { uploadId, partNumber: String(index + 1) }, round);
    };
    await Promise.all(Array.from({ length: PARALLEL }, () => work().catch(unlessTooLong)));
    return !round.signal.aborted;
  }

  /** Gives the ID of the upload, if it has been in parts. */
  async send() {
    const { file, replaces } = this.#upload;
    const attributes = { "content-type": file.type || "application/octet-stream", [MTIME]: String(file.lastModified / 1000) };
    /** @type {Record<string, string>} */
    const condition = replaces ? { "if-match": replaces } : { "if-none-match": "*" };
    while (this.#slices.length === 1) {
      if (await this.#put(file, {}, new AbortController(), { ...attributes, ...condition }).catch(unlessTooLong)) return;
      this.#slices = slicesOf(file, partSize);
    }

    const { uploadId, parts } = await this.#resumeOrBegin(attributes);
    await whileSending(uploadId, () => this.#finish(uploadId, parts, condition));
    return uploadId;
  }

  /**
   * @param {string} uploadId
   * @param {Part[]} parts Those that are saved already.
   * @param {Record<string, string>} condition
   */
  async #finish(uploadId, parts, condition) {
    const { file } = this.#upload;
    parts.forEach((_, index) => this.#observer.onGain(this.#slices[index].size));
    while (!(await this.#sendParts(uploadId, parts))) {
      const gap = this.#slices.findIndex((_, index) => !parts[index]);
      if (gap < 0) break;
      parts.splice(gap).forEach((_, nth) => this.#observer.onGain(-this.#slices[gap + nth].size));
      this.#slices = slicesOf(file, partSize, this.#slices.slice(0, gap));
    }
    await checkUnchanged(file, this.#slices, parts.map((it) => it.checksum));
    const listed = parts.map(({ etag, checksum }, index) =>
      `<Part><PartNumber>${index + 1}</PartNumber><ETag>${etag}</ETag><ChecksumSHA256>${checksum}</ChecksumSHA256></Part>`);
    const body = `<CompleteMultipartUpload>${listed.join("")}</CompleteMultipartUpload>`;
    await this.#call("POST", { uploadId }, { body, headers: condition });
  }
}

/**
 * Returns once the file is saved, however long the cluster is away.
 * @param {Upload} what
 * @param {Observer} observer
 * @returns {Promise<"saved" | "skipped">}
 */
export async function upload(what, observer) {
  // When one part is refused, the others stop.
  const ended = new AbortController();
  let gained = 0;
  /** @param {number} bytes */
  const onGain = (bytes) => {
    gained += bytes;
    observer.onGain(bytes);
  };
  const transfer = new Transfer(what, { ...observer, onGain, signal: AbortSignal.any([observer.signal, ended.signal]) });
  try {
    if (await transfer.isThere()) return "skipped";
    await discardTries(what, await transfer.send());
    return "saved";
  } catch (error) {
    if (error instanceof Failure && error.status === 412 && (await transfer.isThere(true))) return "saved";
    // An `add` token can list another token's upload, but can't go on with it (403).
    // Nor can any token complete one that is older than the file that it is to replace (400).
    if (!(error instanceof Failure && [400, 403].includes(error.status) && transfer.hasResumed)) throw error;
  } finally {
    ended.abort();
  }
  observer.onGain(-gained);
  return upload({ ...what, isFresh: true }, observer);
}
