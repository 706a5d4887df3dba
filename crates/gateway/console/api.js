// Calling the gateway.

const POLL_MS = 1000;

export class Problem extends Error {
  constructor({ type, title, detail }) {
    super(detail || title);
    this.kind = type.split(":").pop();
  }
}

export const setToken = (token) => sessionStorage.setItem("token", token);
export const hasToken = () => sessionStorage.getItem("token") !== null;
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function request(path, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}`, ...options.headers };
  const response = await fetch(path, { ...options, headers });
  if (!response.ok) throw new Problem(await response.json());
  return response;
}

export async function get(path, parameters) {
  return (await request(parameters ? `${path}?${new URLSearchParams(parameters)}` : path)).json();
}

export async function post(path, body) {
  const headers = { "Content-Type": "application/json" };
  return (await request(path, { method: "POST", headers, body: JSON.stringify(body) })).json();
}

/** Asks for ever, one request at a time, while the page is in sight. */
export async function poll(path, show, fail = () => {}) {
  for (;;) {
    const rest = pause(POLL_MS);
    if (!document.hidden) await get(path).then(show, fail);
    await rest;
  }
}

/** Follows the change feed for ever. EventSource would do, if it could send a token. */
export async function follow(prefix, show) {
  let cursor;
  for (;;) {
    try {
      const headers = cursor ? { "Last-Event-ID": cursor } : {};
      const response = await request(`v1/feed?${new URLSearchParams({ prefix })}`, { headers });
      for await (const { id, event, data } of events(response.body)) {
        cursor = id;
        if (event === "change") show(JSON.parse(data));
      }
    } catch (error) {
      if (["denied", "out-of-scope", "unauthorized"].includes(error.kind)) return;
      if (error.kind === "not-kept") cursor = undefined;
    }
    await pause(POLL_MS);
  }
}

async function* events(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const blocks = (unfinished + chunk.value).split("\n\n");
    unfinished = blocks.pop();
    for (const block of blocks) {
      yield Object.fromEntries(block.split("\n").map((line) => line.split(/: ?(.*)/s, 2)));
    }
  }
}
