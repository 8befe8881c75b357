// Requests to S3, their retries, and their answers.

import { call, get, tries } from "../console/api.js";
import { Signer, encode } from "./sign.js";

/**
 * @typedef {import("./sign.js").Target} Target
 * @typedef {{header: (name: string) => string | null, xml: Document | null}} Answer
 * @typedef {object} Options
 * @property {Record<string, string>} [headers]
 * @property {Blob | string} [body]
 * @property {AbortSignal} [signal]
 * @property {(bytes: number) => void} [onSent]
 * @property {(why: Error | null) => void} [onWait] Is told why it waits. With this, it never gives up.
 */

/** A request that moves no byte for this long has met a frozen gateway. */
const SILENCE_MS = 60_000;
const LONGEST_PAUSE_MS = 8000;
const TRIES = 4;

/** @type {Record<string, string>} S3's refusals, in an editor's words. */
const WORDS = {
  KeyTooLongError: "A file's name, with its folders, has at most 1,024 bytes.",
  InvalidBucketName: "A bucket's name begins and ends with a letter or a digit, has no two dots in a row, and is no IP address.",
  NoSuchKey: "This file is no longer there.",
  PreconditionFailed: "This file has changed meanwhile. Open it again.",
};

/** For a 503 that has no body, as to a HEAD. */
const UNAVAILABLE = "the archive is busy, or its file of this name is lost";

/** @type {import("./sign.js").AccessKey} */
let accessKey;
/** How far the gateway's clock is ahead of this computer's. */
let skewMs = 0;

/** @param {import("./sign.js").AccessKey} key */
export const useKey = (key) => void (accessKey = key);

const signer = () => new Signer(accessKey, new Date(Date.now() + skewMs));

/** @type {(target: Target, seconds: number) => Promise<string>} */
export const link = async (target, seconds) => {
  document.cookie = `${await signer().cookie()}; path=/s3; max-age=86400; samesite=strict${location.protocol === "https:" ? "; secure" : ""}`;
  return signer().link(target, seconds);
};

/** For signing out. */
export const disownLinks = () => void (document.cookie = `own-${accessKey?.access_key}=; path=/s3; max-age=0`);

/** @type {(parent: Document | Element | null, tag: string) => Element[]} */
export const all = (parent, tag) => Array.from(parent?.getElementsByTagName(tag) ?? []);

/** @type {(parent: Document | Element | null, tag: string) => string} */
export const text = (parent, tag) => all(parent, tag)[0]?.textContent ?? "";

/** @type {(parent: Document | Element | null, tag: string) => string} */
export const decoded = (parent, tag) => decodeURIComponent(text(parent, tag));

export class Failure extends Error {
  /**
   * @param {string} message
   * @param {{status?: number, isTransient?: boolean, retryMs?: number}} [facts]
   */
  constructor(message, { status = 0, isTransient = true, retryMs = 0 } = {}) {
    super(message);
    this.status = status;
    this.isTransient = isTransient;
    this.retryMs = retryMs;
  }
}

/**
 * @param {XMLHttpRequest} request One that has ended.
 * @returns {Answer}
 */
function answerOf(request) {
  const { status, responseText } = request;
  /** @param {string} name */
  const header = (name) => request.getResponseHeader(name);
  if (status === 413 && !header("x-amz-request-id")) {
    throw new Failure("A proxy before the gateway refuses requests of this size. Tell your operator.", { status, isTransient: false });
  }
  // A proxy's or a login portal's answer says nothing about the file.
  if (!header("x-amz-request-id")) throw new Failure(`no gateway has answered${status ? ` (${status})` : ""}`);
  const drift = Date.parse(header("date") ?? "") - Date.now() - skewMs;
  const wasSkewed = Math.abs(drift) > SILENCE_MS;
  if (wasSkewed) skewMs += drift;
  const xml = responseText ? new DOMParser().parseFromString(responseText.trim(), "text/xml") : null;
  // A slow completion says 200 before its outcome is known.
  if (status === 200 && all(xml, "parsererror").length) throw new Failure("the gateway's answer was cut short");
  if (status < 300) return { header, xml };
  const isTransient = status >= 500 || wasSkewed || ["RequestTimeout", "IncompleteBody"].includes(text(xml, "Code"));
  const bare = status === 503 ? UNAVAILABLE : `${status} ${request.statusText}`;
  const message = WORDS[text(xml, "Code")] || text(xml, "Message") || text(xml, "Code") || bare;
  throw new Failure(message, { status, isTransient, retryMs: 1000 * Number(header("retry-after")) || 0 });
}

/**
 * One try. `fetch` can't tell how much of a body has left.
 * @param {string} method
 * @param {Target} target
 * @param {Options} options
 */
async function send(method, target, { headers = {}, body, signal, onSent }) {
  const signed = await signer().request(method, target, headers);
  signal?.throwIfAborted();
  const request = new XMLHttpRequest();
  request.open(method, signed.url);
  for (const [name, value] of Object.entries(signed.headers)) request.setRequestHeader(name, value);
  if (method === "GET" || method === "HEAD") request.setRequestHeader("cache-control", "no-cache");
  const abort = () => request.abort();
  let timer = setTimeout(abort, SILENCE_MS);
  const extend = () => {
    clearTimeout(timer);
    timer = setTimeout(abort, SILENCE_MS);
  };
  request.onprogress = extend;
  request.upload.onprogress = ({ loaded }) => {
    extend();
    onSent?.(loaded);
  };
  signal?.addEventListener("abort", abort);
  await new Promise((ended) => {
    request.onloadend = ended;
    request.send(body);
  });
  clearTimeout(timer);
  signal?.removeEventListener("abort", abort);
  signal?.throwIfAborted();
  return answerOf(request);
}

/**
 * @param {Error} error
 * @param {string} method
 * @param {Target} target
 * @returns {Promise<Error>} The same, or one that says more.
 */
async function explained(error, method, target) {
  if (!(error instanceof Failure) || error.isTransient) return error;
  if (method === "HEAD" && error.status === 404) return Object.assign(error, { message: WORDS.NoSuchKey });
  // The refusal of a HEAD has no body, and that of a GET says why.
  if (method === "HEAD") {
    const refusal = await s3("GET", target, { headers: { range: "bytes=0-0" } }).catch((why) => why);
    return [error.status, 401].includes(refusal.status) ? refusal : error;
  }
  const asked = error.status === 403 && (await get("whoami").catch((why) => why));
  return asked.status === 401 ? asked : error;
}

/** As Chromium's own, with which it refuses to read a file that has changed. */
export const changed = () => new DOMException("The file has changed.", "NotReadableError");

/** @param {Blob} blob Part of a file. */
export async function bytesOf(blob) {
  const bytes = await blob.arrayBuffer();
  if (bytes.byteLength !== blob.size) throw changed();
  return bytes;
}

/** @type {<T>(once: () => Promise<T>, options: Options) => Promise<T>} */
const withRetries = async (once, options) => {
  let failedAlone = 0;
  for (let attempt = 1; ; attempt++) {
    try {
      options.signal?.throwIfAborted();
      const answer = await once();
      options.onWait?.(null);
      return answer;
    } catch (error) {
      if (!(error instanceof Failure && error.isTransient && (options.onWait || attempt < TRIES))) throw error;
      // A file that has changed or gone fails like the network. Reading it tells them apart.
      if (options.body instanceof Blob) {
        await bytesOf(options.body.slice(-1));
        // One that was empty can't be read, so it shows only by failing while the gateway answers.
        const failsAlone = !options.body.size && !error.status && (await get("whoami").then(() => true, () => false));
        failedAlone = failsAlone ? failedAlone + 1 : 0;
        if (failedAlone === TRIES) throw changed();
      }
      options.onSent?.(0);
      options.onWait?.(error);
      const pause = Math.max(error.retryMs, Math.min(250 * 2 ** attempt, LONGEST_PAUSE_MS) * Math.random());
      await new Promise((resume) => setTimeout(resume, pause));
    }
  }
};

/**
 * The tries share an ID, so that they take effect once.
 * @param {string} method
 * @param {Target} target
 * @param {Options} [options]
 * @returns {Promise<Answer>}
 */
export async function s3(method, target, options = {}) {
  const nextTry = tries();
  try {
    return await withRetries(() => send(method, target, { ...options, headers: { ...options.headers, ...nextTry() } }), options);
  } catch (error) {
    throw await explained(error, method, target);
  }
}

/**
 * Whether the key has this blob. Unlike a HEAD, this keeps out any earlier edit that has been held up.
 * @param {{bucket: string, key: string}} name
 * @param {string} id
 * @param {Options} options
 */
export function isConfirmed({ bucket, key }, id, options) {
  /** @param {Error & {status?: number}} error */
  const refused = ({ message, status = 0 }) => {
    if (status === 404 || status === 409) return false;
    throw new Failure(message, { status, isTransient: !status || status >= 500 });
  };
  return withRetries(() => call("POST", `buckets/${encode(bucket)}/object/confirm`, { key, id }).then(() => true, refused), options);
}

/**
 * Whether the nodes have read every stripe of a blob, and found it on enough shards. Nothing else shows rot.
 * @param {string} id
 * @param {Options} options
 */
export async function readsAsSafe(id, options) {
  /** @param {Error & {status?: number}} error */
  const refused = ({ message, status = 0 }) => {
    if ([403, 404, 410].includes(status)) return null;
    throw new Failure(message, { status, isTransient: !status || status >= 500 });
  };
  for (let from = 0, idle = 0; idle < TRIES; ) {
    const health = await withRetries(() => get(`blobs/${id}/health?read=true&from=${from}`).catch(refused), options);
    if (health?.read_to === undefined) return false;
    if (health.read_to === health.stripes.length) return true;
    [from, idle] = [health.read_to, health.read_to > from ? 0 : idle + 1];
  }
  return false;
}

/**
 * The pages of any listing.
 * @param {Target} target
 * @param {Record<string, string>} markers For each parameter of the next page, the tag that gives it.
 * @param {Options} [options]
 */
export async function* pages(target, markers, options) {
  const query = { ...target.query };
  for (;;) {
    const { xml } = await s3("GET", { ...target, query }, options);
    yield xml;
    if (text(xml, "IsTruncated") !== "true") return;
    for (const [name, tag] of Object.entries(markers)) query[name] = (name === "key-marker" ? decoded : text)(xml, tag);
  }
}
