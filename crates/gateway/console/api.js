// Calling the gateway.

const POLL_MS = 1000;
/** A gateway takes up to 3 s to report on a cluster whose replicas do not answer. */
const POLL_TIMEOUT_MS = 6000;
/** Longer than a gateway keeps trying a call, and than the gap between a feed's heartbeats. */
const TIMEOUT_MS = 30_000;

export const NO_ANSWER = "The gateway is not answering";

export class Problem extends Error {
  constructor({ type, title, detail }) {
    super(detail || title);
    this.kind = type.split(":").pop();
  }
}

export const token = () => sessionStorage.getItem("token");
export const setToken = (next) => sessionStorage.setItem("token", next);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Aborted, with the Problem as its reason, once the gateway refuses the token. */
const session = new AbortController();
export const signedOut = session.signal;

/** Whatever goes wrong, from the connection to the last byte that `read` reads, is thrown as a Problem. */
async function request(path, options, read = (response) => response.json()) {
  // A header cannot carry every character that can be pasted.
  const headers = { Authorization: `Bearer ${token().replace(/[^ -~]/g, "?")}`, ...options.headers };
  let problem;
  try {
    const response = await fetch(path, { ...options, headers });
    if (response.ok) return await read(response);
    problem = new Problem(await response.json());
  } catch {
    throw new Problem({ type: "no-answer", title: NO_ANSWER });
  }
  if (problem.kind === "unauthorized") session.abort(problem);
  throw problem;
}

export function get(path, parameters, timeout = TIMEOUT_MS) {
  const query = parameters ? `?${new URLSearchParams(parameters)}` : "";
  return request(path + query, { signal: AbortSignal.timeout(timeout) });
}

export function post(path, body) {
  const headers = { "Content-Type": "application/json" };
  return request(path, { method: "POST", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) });
}

/** Asks until the token is refused, one request at a time, while the page is in sight. */
export async function poll(path, show, fail = () => {}) {
  while (!signedOut.aborted) {
    const rest = pause(POLL_MS);
    if (!document.hidden) await get(path, null, POLL_TIMEOUT_MS).then(show, fail).catch(reportError);
    await rest;
  }
}

/** Follows the change feed until the token is refused. EventSource would do, if it could send a token. */
export async function follow(prefix, show) {
  let cursor;
  while (!signedOut.aborted) {
    const silence = new AbortController();
    const watch = () => setTimeout(() => silence.abort(), TIMEOUT_MS);
    let timer = watch();
    const read = async (response) => {
      for await (const { id, event, data } of events(response.body)) {
        clearTimeout(timer);
        timer = watch();
        cursor = id;
        if (event === "change") show(JSON.parse(data));
      }
    };
    try {
      const headers = cursor ? { "Last-Event-ID": cursor } : {};
      await request(`v1/feed?${new URLSearchParams({ prefix })}`, { headers, signal: silence.signal }, read);
    } catch (error) {
      if (["denied", "out-of-scope"].includes(error.kind)) return;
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
