// AWS Signature Version 4, for the S3 API that a gateway serves under /s3.

/**
 * @typedef {{bucket?: string, key?: string, query?: Record<string, string>}} Target
 * @typedef {{access_key: string, secret_key: string}} AccessKey
 */

/** The gateway puts this in the place of `Host`, so a signature holds on any gateway, by any name. */
const HOST = "gateway";
const ALGORITHM = "AWS4-HMAC-SHA256";
const UNSIGNED = "UNSIGNED-PAYLOAD";

/** @param {string} text */
const utf8 = (text) => new TextEncoder().encode(text);

/** @param {ArrayBuffer} bytes */
const hex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {string} text */
export const encode = (text) =>
  encodeURIComponent(text).replace(/[!'()*]/g, (it) => `%${it.charCodeAt(0).toString(16).toUpperCase()}`);

/** @param {Target} target */
export const pathOf = ({ bucket = "", key }) =>
  `/${[bucket, ...(key ? key.split("/") : [])].map(encode).join("/")}`;

/** @param {Target} target */
const queryOf = ({ query = {} }) => Object.keys(query).sort().map((name) => `${name}=${encode(query[name])}`).join("&");

/**
 * A browser would resolve a key's `.` and `..`, so such a key has its slashes escaped too.
 * @param {Target} target
 */
function urlOf(target) {
  const path = pathOf(target).slice(1);
  return `${location.origin}/s3/${/\/\.\.?(\/|$)/.test(path) ? path.replaceAll("/", "%2F") : path}?${queryOf(target)}`;
}

/**
 * @param {BufferSource} secret
 * @param {string} text
 */
async function hmac(secret, text) {
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return crypto.subtle.sign("HMAC", key, utf8(text));
}

export class Signer {
  #secret;
  #stamp;
  #scope;
  #credential;

  /**
   * @param {AccessKey} key
   * @param {Date} date
   */
  constructor(key, date) {
    this.#secret = key.secret_key;
    this.#stamp = date.toISOString().replace(/[-:]|\.\d+/g, "");
    this.#scope = `${this.#stamp.slice(0, 8)}/us-east-1/s3/aws4_request`;
    this.#credential = `${key.access_key}/${this.#scope}`;
  }

  /**
   * @param {string} method
   * @param {Target} target
   * @param {Record<string, string>} headers With names in lower case.
   */
  async #sign(method, target, headers) {
    /** @type {Record<string, string>} */
    const all = { ...headers, host: HOST };
    const names = Object.keys(all).sort();
    const lines = names.map((name) => `${name}:${all[name]}`);
    const request = [method, pathOf(target), queryOf(target), ...lines, "", names.join(";"), UNSIGNED].join("\n");
    const digest = hex(await crypto.subtle.digest("SHA-256", utf8(request)));
    let secret = utf8(`AWS4${this.#secret}`).buffer;
    for (const text of [...this.#scope.split("/"), [ALGORITHM, this.#stamp, this.#scope, digest].join("\n")]) {
      secret = await hmac(secret, text);
    }
    return { names: names.join(";"), signature: hex(secret) };
  }

  /**
   * @param {string} method
   * @param {Target} target
   * @param {Record<string, string>} given With names in lower case.
   */
  async request(method, target, given) {
    const headers = { ...given, "x-amz-date": this.#stamp, "x-amz-content-sha256": UNSIGNED };
    const { names, signature } = await this.#sign(method, target, headers);
    const authorization = `${ALGORITHM} Credential=${this.#credential}, SignedHeaders=${names}, Signature=${signature}`;
    return { url: urlOf(target), headers: { ...headers, authorization } };
  }

  /** By this the gateway tells this browser's use of a link from that of somebody who was given it. */
  async cookie() {
    return `own-${this.#credential.split("/")[0]}=${hex(await hmac(utf8(`AWS4${this.#secret}`), "own page"))}`;
  }

  /**
   * @param {Target} target
   * @param {number} seconds
   */
  async link(target, seconds) {
    const query = {
      ...target.query,
      "X-Amz-Algorithm": ALGORITHM,
      "X-Amz-Credential": this.#credential,
      "X-Amz-Date": this.#stamp,
      "X-Amz-Expires": String(seconds),
      "X-Amz-SignedHeaders": "host",
    };
    const { signature } = await this.#sign("GET", { ...target, query }, {});
    return urlOf({ ...target, query: { ...query, "X-Amz-Signature": signature } });
  }
}
