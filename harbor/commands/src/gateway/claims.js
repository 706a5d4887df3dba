// The newest claims, and the history of any one.

import { follow, get } from "./api.js";
import { byId, dateAndTime, element, notice } from "./page.js";
import { checkReceipt, clearReceipt } from "./receipts.js";

const LISTED = 7;
const STAGES = ["submitted", "approved", "denied", "paid", "voided", "reversed"];
const SEALED_WITHIN_MS = 5000;

const hint = (text) => element("p", { class: "muted" }, text);
const numberOf = (key) => key.split("/").at(-1);
const input = element("input", {
  id: "claim", "aria-label": "A claim's key", required: "", spellcheck: "false",
  placeholder: "claim/region/patient/hospital/insurer/number",
});
const arrivals = element("div", { id: "arrivals", class: "choices" },
  hint("New claims appear here once they are sealed."));
const unchosen = () => hint("Choose a claim to see its history.");
const story = element("div", { id: "history", tabindex: -1 }, unchosen());
const onsubmit = (event) => {
  event.preventDefault();
  showHistory(input.value.trim());
};
byId("panels").prepend(element("section", { class: "card wide" },
  element("h2", {}, "Claims ", element("span", { class: "muted" }, "the newest that this member is a party to")),
  element("form", { class: "row", onsubmit }, input, element("button", {}, "Look up")),
  element("div", { class: "columns" }, arrivals, story)));

let asked = 0;

// What is shown is always about the key in the field.
input.addEventListener("input", () => {
  asked += 1;
  clearReceipt();
  story.replaceChildren(unchosen());
});

async function showHistory(key) {
  const question = ++asked;
  const isWanted = () => question === asked;
  input.value = key;
  clearReceipt();
  if (story.contains(document.activeElement)) story.focus();
  story.replaceChildren(hint("Looking…"));
  let claim;
  try {
    claim = await get("harbor/history", { claim: key });
  } catch (error) {
    if (isWanted()) story.replaceChildren(notice("wary", "No history: ", `${error.message}.`));
    return;
  }
  if (!isWanted()) return;
  const steps = claim.steps.map(describe);
  story.replaceChildren(
    element("h3", {}, `Claim ${numberOf(key)} is ${claim.stage}`),
    hint(key),
    ...related("It replaces", claim.replaces),
    ...related("It was replaced by", claim.replaced_by),
    element("ol", { class: "timeline" }, ...steps));
  story.scrollIntoView({ block: "nearest" });
  // One at a time, since a browser has few connections, and the cluster's status needs one of them.
  for (const [index, step] of claim.steps.entries()) {
    if (isWanted()) steps[index].lastChild.append(...(await originOf(step)));
  }
}

function related(how, key) {
  if (!key) return [];
  const link = element("button", { class: "link", onclick: () => showHistory(key) }, `claim ${numberOf(key)}`);
  return [element("p", {}, `${how} `, link, ".")];
}

function describe({ title, detail, at }) {
  const when = at ? dateAndTime(at) : "Loaded from an earlier exchange";
  return element("li", {}, element("b", {}, title), element("p", {}, detail), element("p", { class: "muted" }, when));
}

/** A record outlives its proof, which the replicas keep only for the retention period. */
function originOf({ key }) {
  return get("v1/provenance", { key }).then(
    ({ author, header }) => [
      `, by ${author} · `,
      element("button", { class: "link", onclick: () => checkReceipt(header, key) }, "Check the receipt"),
    ],
    (error) => [` · No proof: ${error.message}.`]);
}

/** The claims that have arrived since the page was opened, and those that were there, newest first. */
let newest = [];
let earlier = [];
let changed = false;

follow("claim", ({ key }) => {
  newest = [key, ...newest.slice(0, LISTED - 1)];
  changed = true;
});

/** The last few that have reached a stage. They are listed oldest first, so this looks for a time that leaves a page. */
async function lastAt(stage) {
  let [early, late, time] = [0, Date.now(), 0];
  for (;;) {
    const { claims, next } = await get("harbor/claims", { stage, after: new Date(time).toISOString() });
    [early, late] = next ? [time, late] : [early, time];
    if ((!next && claims.length >= LISTED) || late - early <= 1000) return claims.slice(-LISTED);
    time = Math.floor((early + late) / 2);
  }
}

async function listEarlier() {
  const found = [];
  for (const stage of STAGES) found.push(...(await lastAt(stage).catch(() => [])));
  earlier = found.toSorted((a, b) => b.since.localeCompare(a.since)).map(({ claim }) => claim);
  changed ||= earlier.length > 0;
}

// A listing lacks the last few seconds before the feed began, until those are sealed.
listEarlier().then(() => setTimeout(() => newest.length < LISTED && listEarlier(), SEALED_WITHIN_MS));

/** The list holds still while someone is about to choose from it. A tap leaves a button hovered over for good. */
const CHOOSING = matchMedia("(hover: hover)").matches ? "button:hover, button:focus-visible" : "button:focus-visible";
const isInUse = () => arrivals.querySelector(CHOOSING);

function arrival(key) {
  const [, region, patient, provider] = key.split("/");
  return element("button", { title: key, onclick: () => showHistory(key) },
    patient, element("span", { class: "muted" }, ` · claim ${numberOf(key)} · ${region} · ${provider}`));
}

async function showArrivals() {
  if (changed && !isInUse()) {
    changed = false;
    const named = [];
    for (const claim of newest) named.push(await get("harbor/name", { claim }).catch(() => claim));
    if (isInUse()) changed = true;
    else arrivals.replaceChildren(...[...new Set([...named, ...earlier])].filter(Boolean).slice(0, LISTED).map(arrival));
  }
  setTimeout(showArrivals, 1000);
}

showArrivals();
