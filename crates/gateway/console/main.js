// Signing in, and keeping the page current.

import { showRate, wireActions } from "./actions.js";
import { showAnswers } from "./answers.js";
import { get, token } from "./api.js";
import { lookUp } from "./blob.js";
import { showCharts } from "./charts.js";
import { showSick } from "./health.js";
import { showMap } from "./map.js";
import { $, show } from "./page.js";
import { showProcesses } from "./processes.js";
import { findReads } from "./reads.js";
import { scopesWith, useGrant } from "./rights.js";
import { wireSignOn } from "./sign-on.js";
import { showUsage } from "./usage.js";

const REFRESH_MS = 1000;
const main = document.querySelector("main");

async function refresh() {
  const [status, traffic, grant] = await Promise.all(["status", "traffic", "whoami"].map(get));
  useGrant(grant);
  document.body.classList.toggle("is-admin", scopesWith("operate").length > 0);
  $("audit").hidden = !scopesWith("audit").length;
  show("sign-out", `Sign out ${grant.name}`);
  showAnswers(status, { scopes: scopesWith("list").includes("*") ? [] : scopesWith("open") });
  showSick(status);
  showMap(status);
  showProcesses(status);
  showRate(status);
  showCharts(traffic, status);
  showUsage(grant.name);
  main.hidden = $("sign-out").hidden = false;
}

function showOutage(error) {
  $("outage").hidden = !error;
  main.classList.toggle("stale", Boolean(error));
  if (error) show("outage", `What is shown may be out of date: ${error.message}`);
}

async function follow() {
  while (token.get()) {
    try {
      if (!document.hidden) await refresh();
      showOutage(null);
    } catch (error) {
      if (error.status === 401) {
        token.forget();
        show("refusal", error.message);
        break;
      }
      showOutage(error);
    }
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
  showOutage(null);
  ["reads", "reads-note"].forEach((id) => show(id));
  main.hidden = $("sign-out").hidden = true;
  $("sign-in").hidden = false;
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  token.set($("token").value.trim());
  $("sign-in").reset();
  $("sign-in").hidden = true;
  follow();
};
$("sign-out").onclick = () => {
  token.forget();
  location.reload();
};
$("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp();
};
$("find-reads").onsubmit = (event) => {
  event.preventDefault();
  findReads();
};
wireActions();
wireSignOn().then(follow);
