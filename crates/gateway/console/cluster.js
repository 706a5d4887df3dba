// The shards by region, their replicas' health, and the evidence against liars.

import { byId, element, list, median, notice, plural, shortenIds } from "./page.js";

/** Built only when the seats change, and otherwise updated, so that the focus stays where it is. */
const rows = new Map();
const buttons = new Map();
let latest, chosen, convicted;

const WHY_IT_STAYS_RED = "The evidence is against its key, so it stays red even if it restarts and tells the truth. " +
  "To clear it, the members amend the charter, and give its seat a new key or another operator.";

/** For panels: fires "change" after each update, and when another replica is chosen. */
export const cluster = new EventTarget();
export const chosenReplica = () => chosen;
export const replicaButtons = () => buttons;

const replicasOf = (status) => status.shards.flatMap((shard) => shard.replicas);
const seatsOf = (status) => replicasOf(status).map(({ name, operator }) => [name, operator]).join();

export function showCluster(status) {
  if (!latest || seatsOf(latest) !== seatsOf(status)) build(status);
  for (const shard of status.shards) showShard(shard, latest?.shards[shard.shard]);
  latest = status;
  showSummary(status);
  showStoppages(status);
  showLiars(replicasOf(status).filter((replica) => replica.evidence));
  showChosen();
}

/** What is on the page may no longer be true. */
export function showUnknown(why) {
  showBadge("bad", why);
  document.querySelector("main").classList.add("stale");
}

function build(status) {
  latest = undefined;
  byId("regions").replaceChildren();
  byId("member").textContent = `as ${status.role} ${status.member}`;
  for (const [region, shards] of Map.groupBy(status.shards, (shard) => shard.region)) {
    const heading = element("tr", {},
      element("th", {}, `Region ${region}`),
      element("th", { class: "seats", colspan: shards[0].replicas.length }),
      element("th", { class: "figure votes", title: "Votes to commit, for all members" }, "votes/s"),
      element("th", { class: "figure lag", title: "The age of the newest seal" }, "seal lag"),
      element("th", { class: "figure margin" }, "can take"));
    const body = element("tbody", {}, ...shards.map(buildRow));
    byId("regions").append(element("div", {}, element("table", {}, element("thead", {}, heading), body)));
  }
}

function buildRow(shard) {
  const cell = ({ name, operator }) => {
    const onclick = () => {
      chosen = name;
      showChosen();
    };
    buttons.set(name, element("button", { class: "replica", id: name, onclick }, operator));
    return element("td", { class: "seat" }, buttons.get(name));
  };
  const [votes, lag, margin] = ["figure votes", "figure lag", "figure margin"].map((style) =>
    element("td", { class: style }));
  rows.set(shard.shard, { votes, lag, margin });
  const name = element("th", { scope: "row" }, `Shard ${shard.shard}`);
  return element("tr", {}, name, ...shard.replicas.map(cell), votes, lag, margin);
}

function showShard(shard, before) {
  for (const replica of shard.replicas) {
    const button = buttons.get(replica.name);
    button.dataset.look = lookOf(replica);
    button.title = button.ariaLabel = describe(replica);
  }
  const { votes, lag, margin } = rows.get(shard.shard);
  // The gateway gives the same findings twice if it is asked again very soon.
  if (JSON.stringify(before) === JSON.stringify(shard)) return;
  votes.textContent = (before && votesPerSecond(before, shard)?.toFixed(0)) ?? "–";
  lag.textContent = shard.seal_lag_ms === null ? "–" : `${(shard.seal_lag_ms / 1000).toFixed(1)} s`;
  [margin.dataset.look, margin.textContent] = marginOf(shard);
}

function lookOf({ state, evidence }) {
  if (evidence && state !== "down") return "liar";
  return ["serving", "down", "isolated"].includes(state) ? state : "recovering";
}

function describe({ name, operator, state, evidence }) {
  const doing = { down: "not answering", isolated: "cut off from its peers" }[state] ?? state.replace("-", " ");
  return `Replica ${name}, run by ${operator}, is ${doing}${evidence ? ` and has been caught lying. ${WHY_IT_STAYS_RED}` : "."}`;
}

function marginOf({ has_quorum, seals_stopped, spare_faults }) {
  if (!has_quorum) return ["bad", "no quorum"];
  if (seals_stopped) return ["bad", "seals stopped"];
  if (spare_faults === null) return ["bad", "too many faults"];
  return spare_faults ? ["good", plural(spare_faults, "more fault")] : ["wary", "no more faults"];
}

/** The median, since each replica counts for itself and one of them may be lying. */
function votesPerSecond(before, now) {
  const rates = now.replicas.map(({ commit_votes, clock_ms }, seat) => {
    const earlier = before.replicas[seat];
    if (commit_votes === null || earlier.commit_votes === null) return NaN;
    return (1000 * (commit_votes - earlier.commit_votes)) / (clock_ms - earlier.clock_ms);
  });
  return median(rates.filter((rate) => Number.isFinite(rate) && rate >= 0));
}

function showSummary(status) {
  const replicas = replicasOf(status);
  const count = (test) => status.shards.filter(test).length;
  const lost = count((shard) => !shard.has_quorum);
  const stopped = count((shard) => shard.seals_stopped);
  const sound = count((shard) => marginOf(shard)[0] === "good");
  const beyond = count((shard) => shard.spare_faults === null);
  const tight = count((shard) => shard.spare_faults === 0);
  document.querySelector("main").classList.remove("stale");
  byId("serving").textContent = replicas.filter((replica) => replica.state === "serving").length;
  byId("replicas").textContent = `of ${replicas.length} serving`;
  byId("margins").textContent =
    `${sound} of ${plural(status.shards.length, "shard")} can take another fault.\n` +
    `${plural(replicas.filter((replica) => replica.evidence).length, "replica")} caught lying.`;
  if (lost) showBadge("bad", `${plural(lost, "shard")} without a quorum`);
  else if (stopped) showBadge("bad", `Seals have stopped in ${plural(stopped, "shard")}`);
  else if (beyond) showBadge("bad", `Too many faults in ${plural(beyond, "shard")}`);
  else if (tight) showBadge("wary", `Serving, with a fault in ${plural(tight, "shard")}`);
  else showBadge("good", "Every replica is serving");
}

function showStoppages(status) {
  const absent = replicasOf(status).filter(({ state }) => state === "down").map(({ name }) => name);
  const lostQuorum = ({ shard, replicas }) => {
    const missing = replicas.filter(({ name }) => absent.includes(name));
    const names = missing.map(({ name, operator }) => `${name} (${operator})`).join(", ");
    const step = names ? `Ask the operators to bring back ${names}` : "Ask its operators to check the links between them";
    return notice("bad", `Shard ${shard} has no quorum. `,
      `It saves nothing until four replicas serve. ${step}, and see "A shard without its quorum" in the runbooks.`);
  };
  // A replica that answers may only be waiting for those that do not.
  const stoppedSeals = ({ shard, stranded }) => {
    const awaited = [...new Set(stranded.flatMap((transaction) => transaction.waits_for))];
    const toBlame = awaited.some((it) => absent.includes(it)) ? awaited.filter((it) => absent.includes(it)) : awaited;
    const cause = toBlame.length ? ` An undecided transaction waits for the vote of ${toBlame.join(" or ")}.` : "";
    return notice("bad", `Shard ${shard} has stopped sealing. `, `Its snapshots, receipts and feeds wait.${cause}`);
  };
  byId("stoppages").replaceChildren(
    ...status.shards.filter((shard) => !shard.has_quorum).map(lostQuorum),
    ...status.shards.filter((shard) => shard.seals_stopped).map(stoppedSeals));
}

function showBadge(look, text) {
  Object.assign(byId("summary"), { hidden: false, textContent: text }).dataset.look = look;
}

function showLiars(liars) {
  const names = liars.map((liar) => liar.name).join();
  if (names === convicted) return;
  convicted = names;
  const none = element("p", { class: "muted" },
    "No replica has been caught signing two things that cannot both be true. " +
    "Most lies leave no such evidence, and are simply outvoted.");
  byId("liars").replaceChildren(...(liars.length ? liars.map(accusation) : [none]));
}

function accusation({ name, operator, evidence }) {
  const file = element("a", {
    href: `data:application/octet-stream;base64,${evidence.contradiction}`,
    download: `${name}.contradiction`,
    title: "Anyone can check it with: ledgerline verify --contradiction",
  }, "Download the evidence");
  const statements = evidence.statements.map(shortenIds);
  return notice("bad", `${name}, run by ${operator}, signed both:`, list([...statements, file, WHY_IT_STAYS_RED]));
}

function showChosen() {
  for (const [name, button] of buttons) button.ariaPressed = name === chosen;
  const replica = replicasOf(latest).find((replica) => replica.name === chosen);
  if (replica) Object.assign(byId("chosen-text"), { className: "", textContent: describe(replica) });
  cluster.dispatchEvent(new Event("change"));
}
