// Signing in through the cluster's issuer. The browser goes there, and comes back to this page with a code.

import { call, token } from "./api.js";
import { $, show } from "./page.js";

const PENDING = "signing in";

async function leave() {
  const begun = await call("POST", "sign-on/begin", { redirect_uri: location.origin + location.pathname });
  sessionStorage.setItem(PENDING, JSON.stringify({ ...begun, place: location.hash }));
  location.assign(begun.url);
}

/** @param {URLSearchParams} answer */
async function arrive(answer) {
  const begun = JSON.parse(sessionStorage.getItem(PENDING) ?? "{}");
  sessionStorage.removeItem(PENDING);
  history.replaceState(null, "", location.pathname + (begun.place ?? ""));
  // Somebody else's link would have files saved under their name.
  if (answer.get("state") !== begun.state) throw new Error("That answers no sign-in that this tab has begun. Sign in again.");
  if (!answer.has("code")) throw new Error(`The issuer has refused: ${answer.get("error_description") ?? answer.get("error")}`);
  token.set((await call("POST", "sign-on", { code: { code: answer.get("code"), pending: begun.pending } })).token);
}

/** @param {Error} error */
const explain = (error) => show("refusal", error.message);

/** Offers the button if the cluster has an issuer, and takes the token if the browser has just come from there. */
export async function wireSignOn() {
  $("sign-on").onclick = () => leave().catch(explain);
  call("GET", "sign-on").then(({ is_on: isOn }) => ($("sign-on").hidden = !isOn), () => {});
  const answer = new URLSearchParams(location.search);
  if (answer.has("state")) await arrive(answer).catch(explain);
}
