// Signing in, and starting the parts of the page.

import { showActivity } from "./activity.js";
import { NO_ANSWER, poll, setToken, signedOut, token } from "./api.js";
import { showCluster, showUnknown } from "./cluster.js";
import { byId } from "./page.js";
import "./receipts.js";

const isAsking = () => !byId("sign-in").hidden;

function askForToken(why = "") {
  for (const part of document.querySelectorAll("main, #summary, #member, #toolbar")) part.hidden = true;
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = why;
  byId("token").focus();
}

function showStatus(status) {
  if (isAsking()) return;
  document.querySelector("main").hidden = false;
  showCluster(status);
  import("./panels.js");
}

function showFailure({ kind, message }) {
  if (isAsking()) return;
  if (kind === "out-of-scope") askForToken(`The token does not open the console: ${message}.`);
  else showUnknown(kind === "no-answer" ? NO_ANSWER : `The gateway gives no status: ${message}`);
}

/** A fragment is never sent to a server, and this takes it out of the address bar too. */
function takeLinkedToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!linked) return false;
  setToken(linked);
  history.replaceState(null, "", location.pathname);
  return true;
}

// With a new token the page starts afresh, since it may be for another member or another cluster.
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  location.reload();
});
addEventListener("hashchange", () => takeLinkedToken() && location.reload());
signedOut.addEventListener("abort", () => askForToken(`The gateway refused the token: ${signedOut.reason.message}.`));

takeLinkedToken();
if (token() === null) {
  askForToken();
} else {
  poll("v1/activity", showActivity);
  poll("v1/status", showStatus, showFailure);
}
