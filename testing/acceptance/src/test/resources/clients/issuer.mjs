// An OpenID provider on loopback. Arguments: its package's folder, its URL, and its clients' groups as JSON.
// It signs with the keys in keys.json, and serves TLS with key.pem and cert.pem.
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createRequire } from "node:module";

const [home, url, clients] = process.argv.slice(2);
const { default: Provider } = await import(createRequire(home + "/").resolve("oidc-provider"));
const groups = JSON.parse(clients);

const provider = new Provider(url, {
  jwks: JSON.parse(readFileSync("keys.json")),
  clients: Object.keys(groups).map((name) => ({
    client_id: name,
    client_secret: "secret",
    token_endpoint_auth_method: "client_secret_post",
    grant_types: ["client_credentials"],
    redirect_uris: [],
    response_types: [],
  })),
  extraTokenClaims: (_, token) => ({ groups: groups[token.clientId] }),
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      // A resource is urn:AUDIENCE:ALGORITHM.
      getResourceServerInfo: (_, resource) => {
        const [, audience, alg] = resource.split(":");
        return { audience, scope: "", accessTokenFormat: "jwt", jwt: { sign: { alg } } };
      },
    },
  },
});

const tls = { key: readFileSync("key.pem"), cert: readFileSync("cert.pem") };
createServer(tls, provider.callback()).listen(new URL(url).port, "127.0.0.1");
