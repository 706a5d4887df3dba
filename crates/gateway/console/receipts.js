// Checking a proof or a receipt.

import { post } from "./api.js";
import { byId, list, notice, shortenIds } from "./page.js";

/** Only the answer to the last question is shown, so a verdict is always about the proof beside it. */
let asked = 0;

async function judge(waiting, verdict) {
  const question = ++asked;
  byId("verdict").replaceChildren(notice("", waiting));
  const answer = await verdict(() => question === asked).then(explain, (error) =>
    notice("wary", "Not checked. ", error.message));
  if (question === asked) byId("verdict").replaceChildren(answer);
}

function explain({ valid, reason, transaction }) {
  if (!valid) return notice("bad", "Not valid: ", `${reason}.`);
  const { id, author, time, shards } = transaction;
  const signers = ({ shard, region, operators, sealed_in }) =>
    `Shard ${shard} (${region}): ${sealed_in ? `sealed in epoch ${sealed_in}` : "signed"} by ${operators.join(", ")}`;
  const when = `${time.slice(0, 10)} at ${time.slice(11, 19)} UTC`;
  return notice("good", "Valid. ",
    `Transaction ${shortenIds(id)}, made by ${author} on ${when}, is committed for good.`,
    list(shards.map(signers)));
}

const pasted = () => byId("proof").value.replace(/\s/g, "");
const verify = () => post("v1/verify", { proof: pasted() });

/** For panels: fetches the receipt of the transaction with this header, and checks it. */
export function checkReceipt(header) {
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

byId("proof").addEventListener("input", () => {
  asked += 1;
  byId("verdict").replaceChildren();
});

byId("tamper").addEventListener("click", () => {
  if (!byId("receipt-form").reportValidity()) return;
  judge("Checking…", async () => {
    const bytes = [...atob(pasted())];
    const middle = bytes.length >> 1;
    bytes[middle] = String.fromCharCode(bytes[middle].charCodeAt(0) ^ 1);
    byId("proof").value = btoa(bytes.join(""));
    return verify();
  });
});
