// A real OpenID Connect issuer, oidc-provider, over TLS on loopback. It has two tenants, /harbor and /other, which
// share their keys as those of a cloud's issuer do. POST /rotate replaces the keys.

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import Provider from "oidc-provider";

const ALL = ["read", "bill", "pay", "write", "monitor"].map((name) => `ledgerline.${name}`);
const GRANTS = {
  "billing-system": "ledgerline.bill ledgerline.read",
  prometheus: "ledgerline.monitor",
  anything: ALL.join(" "),
};
const KEYS = { RS256: ["rsa", { modulusLength: 2048 }], ES256: ["ec", { namedCurve: "P-256" }], EdDSA: ["ed25519"] };

function tenants(origin) {
  const keys = Object.values(KEYS).map((kind) => ({
    ...generateKeyPairSync(...kind).privateKey.export({ format: "jwk" }),
    kid: randomUUID(),
  }));
  const settings = {
    jwks: { keys },
    clients: Object.keys(GRANTS).map((id) => ({
      client_id: id,
      client_secret: "secret",
      grant_types: ["client_credentials"],
      redirect_uris: [],
      response_types: [],
    })),
    ttl: { ClientCredentials: 3600 },
    features: {
      devInteractions: { enabled: false },
      clientCredentials: { enabled: true },
      resourceIndicators: {
        getResourceServerInfo: (context, audience, client) => ({
          audience,
          scope: GRANTS[client.clientId],
          accessTokenFormat: "jwt",
          jwt: { sign: { alg: context.oidc.body.alg ?? "RS256" } },
        }),
      },
    },
    // So that a test need not wait for a token to expire.
    formats: {
      customizers: { jwt: (context, _, { payload }) => void (payload.exp -= Number(context.oidc.body.age ?? 0)) },
    },
  };
  const tenant = (name) => [name, new Provider(`${origin}/${name}`, settings).callback()];
  return new Map(["harbor", "other"].map(tenant));
}

const server = createServer({ cert: readFileSync("tls.crt"), key: readFileSync("tls.key") });
server.listen(0, "127.0.0.1", () => {
  const origin = `https://127.0.0.1:${server.address().port}`;
  let current = tenants(origin);
  server.on("request", (request, response) => {
    const [, name, rest] = request.url.match(/^\/([^/]*)(.*)/);
    if (name === "rotate") current = tenants(origin);
    if (!current.has(name)) return response.end();
    current.get(name)(Object.assign(request, { originalUrl: request.url, url: rest }), response);
  });
  console.log(`The issuer is at ${origin}`);
});
