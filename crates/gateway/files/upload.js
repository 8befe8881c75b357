// Uploading one file. All that a resumption needs is on the server, so any gateway and any tab can do it.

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
const LEAST_PART = 32 * MIB;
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

let freeSlots = PARALLEL;
/** @type {((value: void) => void)[]} */
const waiters = [];

/** @type {<T>(work: () => Promise<T>) => Promise<T>} */
const inSlot = async (work) => {
  if (--freeSlots < 0) await new Promise((wake) => waiters.push(wake));
  try {
    return await work();
  } finally {
    freeSlots++;
    waiters.shift()?.();
  }
};

/** @param {Blob} blob */
const sha256 = async (blob) => crypto.subtle.digest("SHA-256", await bytesOf(blob));

/** @param {Blob} blob */
const checksumOf = async (blob) => btoa(String.fromCharCode(...new Uint8Array(await sha256(blob))));

/** @param {File} file */
function slicesOf(file) {
  const size = Math.max(LEAST_PART, Math.ceil(file.size / MOST_PARTS / MIB) * MIB);
  return Array.from({ length: Math.ceil(file.size / size) || 1 }, (_, nth) => file.slice(nth * size, (nth + 1) * size));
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
  hasResumed = false;

  /**
   * @param {Upload} upload
   * @param {Observer} observer
   */
  constructor(upload, observer) {
    this.#upload = upload;
    this.#observer = observer;
    this.#slices = slicesOf(upload.file);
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
   * @returns {Promise<boolean>}
   */
  async isThere() {
    const found = await this.#call("HEAD", {}, { headers: { "x-amz-checksum-mode": "ENABLED" } }).catch((error) => {
      if (error.status !== 404) throw error;
    });
    if (!found) {
      this.#upload.replaces = undefined;
      return false;
    }
    const [etag, checksum] = [found.header("etag") ?? "", found.header("x-amz-checksum-sha256")];
    if (etag === this.#upload.replaces) return false;
    const hasSize = Number(found.header("content-length")) === this.#upload.file.size;
    if (!(hasSize && checksum && checksum === (await this.#checksum()))) throw new Conflict(etag);
    const id = found.header("x-shardtide-content-id") ?? "";
    if (await readsAsSafe(id, this.#observer)) return (await isConfirmed(this.#upload, id, this.#observer)) || this.isThere();
    this.#upload.replaces = etag;
    return false;
  }

  async #checksum() {
    if (this.#slices.length === 1) return checksumOf(this.#upload.file);
    const digests = [];
    for (const slice of this.#slices) {
      this.#observer.signal.throwIfAborted();
      digests.push(await sha256(slice));
    }
    return `${await checksumOf(new Blob(digests))}-${digests.length}`;
  }

  /**
   * @param {Blob} body
   * @param {Record<string, string>} query
   * @param {Record<string, string>} [more]
   * @returns {Promise<Part>}
   */
  #put(body, query, more) {
    let sent = 0;
    /** @param {number} bytes */
    const onSent = (bytes) => {
      this.#observer.onGain(bytes - sent);
      sent = bytes;
    };
    return inSlot(async () => {
      const checksum = await checksumOf(body);
      if (body === this.#upload.file) await checkUnchanged(this.#upload.file, [body], [checksum]);
      const answer = await this.#call("PUT", query, { body, onSent, headers: { ...more, "x-amz-checksum-sha256": checksum } });
      return { etag: answer.header("etag") ?? "", checksum };
    });
  }

  /**
   * The parts of an upload by their index, or none if any of them, or its date, is not this file's.
   * @param {string} uploadId
   * @param {string} mtime
   */
  async #matchingParts(uploadId, mtime) {
    /** @type {Part[]} */
    const parts = [];
    let matched = 0;
    const listing = pages({ ...this.#upload, query: { uploadId } }, { "part-number-marker": "NextPartNumberMarker" }, this.#observer);
    try {
      const begun = await this.#call("GET", { uploadId, "max-parts": "1" }, {});
      if ((begun.header(MTIME) ?? mtime) !== mtime) return [];
      for await (const xml of listing) {
        for (const part of all(xml, "Part")) {
          this.#observer.signal.throwIfAborted();
          const [index, checksum] = [Number(text(part, "PartNumber")) - 1, text(part, "ChecksumSHA256")];
          const slice = this.#slices[index];
          if (!slice || checksum !== (await checksumOf(slice))) return [];
          parts[index] = { etag: text(part, "ETag"), checksum };
          matched += slice.size;
          this.#observer.onGain(slice.size);
        }
      }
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
    for await (const found of isFresh ? [] : unfinished(bucket, key, this.#observer)) {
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

  /** Gives the ID of the upload, if it has been in parts. */
  async send() {
    const { file, replaces } = this.#upload;
    const attributes = { "content-type": file.type || "application/octet-stream", [MTIME]: String(file.lastModified / 1000) };
    const condition = replaces ? { "if-match": replaces } : { "if-none-match": "*" };
    if (this.#slices.length === 1) return void (await this.#put(file, {}, { ...attributes, ...condition }));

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
    const left = this.#slices.entries();
    await Promise.all(Array.from({ length: PARALLEL }, async () => {
      for (const [index, slice] of left) parts[index] ??= await this.#put(slice, { uploadId, partNumber: String(index + 1) });
    }));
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
    if (error instanceof Failure && error.status === 412 && (await transfer.isThere())) return "saved";
    // An `add` token can list another token's upload, but can't go on with it (403).
    // Nor can any token complete one that is older than the file that it is to replace (400).
    if (!(error instanceof Failure && [400, 403].includes(error.status) && transfer.hasResumed)) throw error;
  } finally {
    ended.abort();
  }
  observer.onGain(-gained);
  return upload({ ...what, isFresh: true }, observer);
}
