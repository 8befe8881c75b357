// The gateway's HTTP API, with this tab's token.

export const token = {
  // No header could carry a curly quote, or an invisible letter. This way the gateway says that it is wrong.
  get: () => sessionStorage.getItem("token")?.replace(/[^ -~]/g, "?"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

// Back can revive a page as it was left, with its keys, though another page has signed out since.
let leftWith;
addEventListener("pagehide", () => (leftWith = token.get()));
addEventListener("pageshow", (event) => {
  if (!event.persisted || token.get() === leftWith) return;
  document.body.replaceChildren();
  location.reload();
});

// Without a limit, a frozen gateway would leave old figures looking current.
const TIMEOUT_MS = 10_000;

// Gives the headers for each try of one call, by which they take effect once. A browser may send a request
// again by itself. The numbers begin at 2, since the ledger takes a second 1 for a forked process's new call.
export function tries() {
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  let number = 2;
  return () => ({ "amz-sdk-invocation-id": id, "amz-sdk-request": `attempt=${number++}` });
}

// Only a gateway's answer to this very request counts, and nothing that a proxy or a cache says.
export async function call(method, path, body) {
  const [echo, nextTry, sent] = [String(Math.random()), tries(), token.get()];
  const response = await fetch(`/v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sent}`, "Content-Type": "application/json", "Shardtide-Echo": echo, ...nextTry() },
    body: JSON.stringify(body),
    cache: "no-store",
    redirect: "error",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => {
    throw new Error(method === "GET" ? "no gateway has answered" : "No answer came. That may or may not have taken effect.");
  });
  const answer = await response.json().catch(() => null);
  if (answer === null || response.headers.get("Shardtide-Echo") !== echo) {
    throw new Error(`no gateway has answered, but something else has, with ${response.status}`);
  }
  // A late refusal must not sign the next token out.
  if (response.status === 401 && sent === token.get()) dispatchEvent(new CustomEvent("token-refused", { detail: answer.detail }));
  if (!response.ok) throw Object.assign(new Error(answer.detail), { status: response.status });
  return answer;
}

export const get = (path) => call("GET", path);
