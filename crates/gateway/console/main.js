// Signing in, and starting the parts of the page.

import { showActivity } from "./activity.js";
import { get, hasToken, poll, setToken } from "./api.js";
import { showCluster, showNoAnswer } from "./cluster.js";
import { byId } from "./page.js";
import "./receipts.js";

async function open() {
  let activity;
  try {
    activity = await get("v1/activity");
  } catch (error) {
    byId("sign-in").hidden = false;
    byId("sign-in-error").textContent =
      error.kind === "unauthorized" ? "That is not this gateway's token." : error.message;
    return;
  }
  byId("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  showActivity(activity);
  poll("v1/activity", showActivity);
  poll("v1/status", showCluster, showNoAnswer);
  await import("./panels.js");
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  open();
});

// A fragment is never sent to a server, and this takes it out of the address bar too.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  setToken(linked);
  history.replaceState(null, "", location.pathname);
}
if (hasToken()) open();
else byId("sign-in").hidden = false;
