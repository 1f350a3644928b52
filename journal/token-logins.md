# Token logins

## The problem

A tester (a model) who set the system up as a company would found no single sign-on. Each analyst needed a password here, or an LDAP server.

## The token is the password

| option | why not |
|---|---|
| SASL `OAUTHBEARER`, as in PostgreSQL 18 | Older drivers lack it. Every client can send a password |
| A redirect to the issuer in the console | It needs a client's secret and a callback for each coordinator, and serves only the console |
| Asking the issuer about each token | Each login would wait for it, and the REST catalog logs in at every request |

So a user without a password here is asked for one in the clear, over TLS, as LDAP's users are. The throttle, the audit and the rules for groups are shared with LDAP. A password's form decides which of the two checks it.

## Decisions

- **Nimbus parses tokens and keys, and checks signatures.** The claims are checked here, and before the signature. So a token that is wrong in itself never waits for the issuer, and each refusal has a reason that quotes nothing of the token.
- **The cache of keys is ours.** An unknown key must mean a wrong token if the last fetch worked, and 57P03 if it failed. A known key must not wait behind a fetch that hangs, and a test must be able to set the clock.
- **Keys last five minutes, also in an outage.** Keeping them longer would let users in while the issuer is down, but also keep a stolen key alive for whoever can cut a coordinator off from it.
- **A name must match exactly.** Lower-casing would admit addresses with capitals, but `sub` is case-sensitive, so two people could become one user.
- **Eligibility is checked in the commit that changes the groups.** A token that names an administrator changes nothing.
- **A token that leaves its groups out is refused.** An independent tester (a model) showed that Entra's marker for too many groups passed for none, and failed that user's schedules. A claim that is simply absent still means none, since issuers omit an empty list.
- **The limit is 16 kB.** The protocol's messages stopped at 10,000 bytes and HTTP headers at 8 kB, which a token with 500 groups passes. Both were raised.

## Tests

`IssuerTest` makes tokens with random flaws, and knows which it put in. `TokenLoginsTest` runs `oidc-provider` over TLS, with psql, pgjdbc, psycopg and PyIceberg. No hosted provider was tried.

## What is missing

The console has no redirect, so its users paste a token. Claims inside other claims, as in Keycloak's `realm_access.roles`, need a mapper at the issuer.
