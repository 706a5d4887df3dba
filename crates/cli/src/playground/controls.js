// Killing replicas, telling them to lie, and switching the sample claims on and off.

import { poll, post } from "./api.js";
import { chosenReplica, cluster, replicaButtons } from "./cluster.js";
import { byId, element } from "./page.js";

let settings, failed;

/** A control that is really disabled would lose the focus. */
const isBusy = (control) => control.ariaDisabled === "true";

async function send(control, path, body) {
  if (isBusy(control)) return;
  control.ariaDisabled = "true";
  showFailure(undefined);
  const replica = chosenReplica();
  await post(path, body).then(show, (error) => showFailure({ replica, error }));
  control.ariaDisabled = null;
}

function showFailure(latest) {
  failed = latest;
  failure.textContent = failed?.error.message ?? "";
}

function order(label, action) {
  const onclick = ({ target }) =>
    send(target, "playground/replica", { replica: chosenReplica(), action: action() });
  return element("button", { onclick }, label);
}

const failure = element("span", { class: "error", role: "alert" });
const secret = element("span", { class: "muted" });
const pace = element("span", { class: "muted" });
const kinds = element("select", { "aria-label": "How it lies" });
const traffic = element("input", {
  type: "checkbox",
  onchange: () => send(traffic, "playground/traffic", { on: traffic.checked }),
});

byId("chosen-text").textContent = "This is a development cluster: choose a replica to kill it, or to make it lie.";
byId("chosen-actions").hidden = true;
byId("chosen-actions").append(
  failure, secret,
  order("Kill", () => "kill"),
  order("Restart as honest", () => "restart"),
  order("Make it lie", () => ({ lie: kinds.value })), kinds);

function show(latest) {
  if (!settings) {
    kinds.append(...latest.kinds.map((kind) => element("option", {}, kind)));
    pace.textContent = `(${latest.claims_per_second} a second)`;
    kinds.value = "equivocate";
    // Until now it was not known whether the switch is on.
    byId("toolbar").append(element("label", { class: "row" }, traffic, "Settle sample claims", pace));
  }
  settings = latest;
  if (failed?.error.kind === "no-answer") showFailure(undefined);
  if (!isBusy(traffic)) traffic.checked = settings.traffic;
  mark();
}

/** The cluster does not know who was told to lie. Only this panel does. */
function mark() {
  if (!settings) return;
  if (failed && failed.replica !== chosenReplica()) showFailure(undefined);
  for (const [name, button] of replicaButtons()) button.toggleAttribute("data-marked", name in settings.liars);
  const lie = settings.liars[chosenReplica()];
  secret.textContent = lie ? `Told to lie: ${lie}` : "";
  byId("chosen-actions").hidden = !chosenReplica();
}

document.querySelector(".legend").append(element("li", { class: "marked" }, "told to lie"));
cluster.addEventListener("change", mark);
poll("playground", show);
