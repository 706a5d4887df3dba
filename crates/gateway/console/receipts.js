// Checking a proof or a receipt.

import { post } from "./api.js";
import { byId, dateAndTime, list, notice, shortenIds } from "./page.js";

/** Only the answer to the last question is shown, so a verdict is always about the proof beside it. */
let asked = 0;

/** The gateway's verdict on bytes that it cannot decode. */
const NOT_A_PROOF = { valid: false, reason: "it is not a proof" };
const notWhole = () => notice("bad", "Not valid. ", "This is not a whole proof. Copy all of it, and paste it again.");

function forgetVerdict() {
  asked += 1;
  byId("verdict").replaceChildren();
}

/** For panels, when they turn to something that the proof is not about. */
export function clearReceipt() {
  byId("proof").value = "";
  forgetVerdict();
}

async function judge(waiting, verdict) {
  const question = ++asked;
  byId("verdict").replaceChildren(notice("", waiting));
  const answer = await verdict(() => question === asked).then(explain, (error) =>
    notice("wary", "Not checked. ", error.message));
  if (question === asked) byId("verdict").replaceChildren(answer);
}

function explain({ valid, reason, transaction }) {
  if (reason === NOT_A_PROOF.reason) return notWhole();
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

/** For panels: fetches the receipt of the transaction with this header, and checks it. */
export function checkReceipt(header) {
  clearReceipt();
  return judge("Waiting for its seal…", async (isWanted) => {
    const { transaction } = await post("v1/receipt", { header });
    if (!transaction) throw new Error("The transaction was aborted.");
    if (isWanted()) byId("proof").value = transaction.proof;
    return post("v1/verify", { proof: transaction.proof });
  });
}

byId("receipt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  judge("Checking…", verify);
});

byId("proof").addEventListener("input", forgetVerdict);

byId("tamper").addEventListener("click", () => {
  if (!byId("receipt-form").reportValidity()) return;
  judge("Checking…", async () => {
    if (!isBase64(pasted())) return NOT_A_PROOF;
    const bytes = [...atob(pasted())];
    const middle = bytes.length >> 1;
    bytes[middle] = String.fromCharCode(bytes[middle].charCodeAt(0) ^ 1);
    byId("proof").value = btoa(bytes.join(""));
    return verify();
  });
});
