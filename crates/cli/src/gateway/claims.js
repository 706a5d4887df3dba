// New claims as they arrive, and the history of any one.

import { follow, get } from "./api.js";
import { byId, clockTime, element, notice } from "./page.js";
import { checkReceipt } from "./receipts.js";

const LISTED = 7;

const hint = (text) => element("p", { class: "muted" }, text);
const input = element("input", {
  id: "claim", "aria-label": "A claim's key", required: "", spellcheck: "false",
  placeholder: "claim/region/patient/hospital/insurer/number",
});
const arrivals = element("div", { id: "arrivals", class: "choices" },
  hint("New claims appear here once they are sealed."));
const story = element("div", { id: "history" }, hint("Choose a claim to see its history."));
const onsubmit = (event) => {
  event.preventDefault();
  showHistory(input.value.trim());
};
byId("panels").prepend(element("section", { class: "card wide" },
  element("h2", {}, "Claims ", element("span", { class: "muted" }, "the newest that this member is a party to")),
  element("form", { class: "row", onsubmit }, input, element("button", {}, "Look up")),
  element("div", { class: "columns" }, arrivals, story)));

let asked = 0;

async function showHistory(claim) {
  const question = ++asked;
  input.value = claim;
  story.replaceChildren(hint("Looking…"));
  const answer = await get("harbor/history", { claim })
    .then((steps) => Promise.all(steps.map(describe)))
    .then((steps) => element("ol", { class: "timeline" }, ...steps))
    .catch((error) => notice("wary", "No history: ", `${error.message}.`));
  if (question === asked) story.replaceChildren(answer);
}

/** A record outlives its proof, which the replicas keep only for the retention period. */
async function describe({ title, detail, key }) {
  const origin = await get("v1/provenance", { key }).then(
    ({ author, time, header }) => [
      `by ${author} at ${clockTime(time)} · `,
      element("button", { class: "link", onclick: () => checkReceipt(header) }, "Check the receipt"),
    ],
    (error) => [`No proof: ${error.message}.`]);
  return element("li", {}, element("b", {}, title), element("p", {}, detail),
    element("p", { class: "muted" }, ...origin));
}

let newest = [];
let changed = false;

follow("claim", ({ key }) => {
  newest = [key, ...newest.slice(0, LISTED - 1)];
  changed = true;
});

// The list holds still while someone is about to choose from it.
setInterval(async () => {
  if (!changed || arrivals.querySelector("button:hover, button:focus-visible")) return;
  changed = false;
  const named = await Promise.all(newest.map((claim) => get("harbor/name", { claim }).catch(() => claim)));
  arrivals.replaceChildren(...named.filter(Boolean).map((key) => {
    const [, region, patient, provider] = key.split("/");
    return element("button", { title: key, onclick: () => showHistory(key) },
      patient, element("span", { class: "muted" }, ` · ${region} · ${provider}`));
  }));
}, 1000);
