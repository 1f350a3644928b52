# Changing a secret under a running job

A new cluster secret needed every node down, which cost 21 s without calls and a replay of the job. A renewed certificate was
ignored, and the administrator's password, derived from the old secret, went on working.

## Two secrets
The usual scheme signs with one secret and accepts two. It takes three steps on every node: accept the new one, sign with it,
drop the old one. Here each end proves all that it has, so it takes two, and the order of the lines does not matter to the links.

The harder question was what to do with links that are open when the old secret goes. Only the last option was built.

| option | why not |
|---|---|
| Leave them | Whoever joined with the leaked secret stays, and that is the reason for the change |
| Close them all | Every link is older than the change, so every running plan would lose its exchanges at once |
| Dial each peer afresh, and close its links if that fails | A link's peer names itself, so an intruder could pass as an honest node |
| **Prove again on the link itself** | chosen: one more kind of frame, sent only when the secrets change |

At 1,000 requests/s, no second fell under 985 at the certificate's change or at either step of the secret's. The API key was revoked
before its file was replaced. That cost 64 refusals and three seconds of 348, 675 and 629 requests: 1.4 s of quota.

## Files
Nodes poll, since Kubernetes swaps a link in a parent folder and sends no signal. A change counts once two polls agree, because
half a line would be a valid secret, and would cut every link. `openssl rand -base64 64` wraps its output, and a tail of a few
characters would have been a second secret: hence the least length of a line.

My first check that a key fits its certificate signed and verified. Real files showed two faults in it. An RSA-PSS key, which the last
release took, was refused, and an RSA key of another size gave "Bad signature length". RSA keys are now compared by modulus.

## The derived password
A verifier cannot say where its password came from, and by the time it matters the old secret is gone. So a coordinator marks the
verifier while it still matches a secret, and replaces a marked one that no longer does. The mark at first went along into a restored
store, where a new secret then changed a password that the backup promises to keep. It now names its store.
