// Checking a proof or a receipt.

import { post } from "./api.js";
import { byId, dateAndTime, element, list, notice, shortenIds } from "./page.js";

/** Only the answer to the last question is shown, so a verdict is always about the proof beside it. */
let asked = 0;

/** The gateway's verdict on bytes that it cannot decode. */
const NOT_A_PROOF = { valid: false, reason: "it is not a proof" };
const notWhole = () => notice("bad", "Not valid. ", "This is not a whole proof. Copy all of it, and paste it again.");

/** What a browser makes of bytes that are not text. */
const isBinary = (text) => /[\x00-\x08\x0e-\x1f\ufffd]/.test(text);
const notText = () => notice("wary", "Not checked. ", "A file that --keep wrote is not text. " +
  "Paste what `base64 FILE` prints, or run `ledgerline verify FILE`.");

const PASTED = "This is about the proof above, and nothing else on this page.";

function forgetVerdict() {
  asked += 1;
  byId("verdict").replaceChildren();
}

/** For panels, when they turn to something that the proof is not about. */
export function clearReceipt() {
  byId("proof").value = "";
  forgetVerdict();
}

function show(...nodes) {
  byId("verdict").replaceChildren(...nodes);
  byId("verdict").scrollIntoView({ block: "nearest" });
}

async function judge(waiting, about, verdict) {
  const question = ++asked;
  show(notice("", waiting));
  const answer = await verdict(() => question === asked).then(
    (found) => [explain(found), element("p", { class: "muted" }, about)],
    (error) => [notice("wary", "Not checked. ", error.message)]);
  if (question === asked) show(...answer);
}

function explain({ valid, reason, transaction }) {
  if (reason === NOT_A_PROOF.reason) return isBinary(pasted()) ? notText() : notWhole();
  if (!valid) return notice("bad", "Not valid: ", `${reason}.`);
  const { id, author, time, shards } = transaction;
  const signers = ({ shard, region, operators, sealed_in }) =>
    `Shard ${shard} (${region}): ${sealed_in ? `sealed in epoch ${sealed_in}` : "signed"} by ${operators.join(", ")}`;
  return notice("good", "Valid. ",
    `Transaction ${shortenIds(id)}, made by ${author} on ${dateAndTime(time)}, is committed for good.`,
    list(shards.map(signers)));
}

const pasted = () => byId("proof").value.replace(/\s/g, "");
const isBase64 = (text) => text.length % 4 === 0 && /^[A-Za-z0-9+/]+={0,2}$/.test(text);

function verify() {
  return post("v1/verify", { proof: pasted() }).catch((error) =>
    error.kind === "malformed" ? NOT_A_PROOF : Promise.reject(error));
}

/** For panels: fetches the receipt of the transaction with this header, and checks it. It wrote the record at `key`. */
export function checkReceipt(header, key) {
  clearReceipt();
  return judge("Waiting for its seal…", `This is about ${key}.`, async (isWanted) => {
    const { transaction } = await post("v1/receipt", { header });
    if (!transaction) throw new Error("The transaction was aborted.");
    if (isWanted()) byId("proof").value = transaction.proof;
    return post("v1/verify", { proof: transaction.proof });
  });
}

byId("receipt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  judge("Checking…", PASTED, verify);
});

byId("proof").addEventListener("input", forgetVerdict);

/** Each press changes another bit, so that none undoes the last. */
let presses = 0;

byId("tamper").addEventListener("click", () => {
  if (!byId("receipt-form").reportValidity()) return;
  judge("Checking…", PASTED, async () => {
    if (!isBase64(pasted())) return NOT_A_PROOF;
    const bytes = [...atob(pasted())];
    const place = ((bytes.length >> 1) + presses++) % bytes.length;
    bytes[place] = String.fromCharCode(bytes[place].charCodeAt(0) ^ 1);
    byId("proof").value = btoa(bytes.join(""));
    return verify();
  });
});
