# Providers' rules for caches, prices and batches

**Problem.** A reading of the code against providers' documents found rules that the fake model lacked, so no test could miss them. No hosted service was called for any of this: the fake model was taught each rule as the documents give it.

## The cache's key

OpenAI sends requests with one start and key to one machine, up to about 15 a minute. On newer models a miss is a write, at 1.25 times the price.

| option | why not |
|---|---|
| One key for each instruction | It overflows as no key does |
| A key by the text's hash, out of a fixed number | The right number depends on the rate. A small query would miss on every row |
| The next key after each 14 requests | A burst sends all 14 before the first is answered, and all miss |
| **A key is used once, and then in full once it is warm** | Chosen. `CacheKeysTest` holds the number of keys within a quarter of the least that the rate needs |

**A wrong guess.** The first version dropped the key only after an unexplained refusal. The fake model's `unsupported_parameter` is no such thing, and probes have no key, so good rows were convicted. Any field that rows have and probes lack can do that. So a row's retries now have no key.
A bad first row can still turn keys off on one worker, which costs money and no answer.

## Batches

Azure wants a deployment of its own in each line, an expiry on each upload, and a file that has been processed. Its example also leaves `/v1` out of the endpoint, and sources disagree on whether that matters.
Only the deployment is declared. A refusal makes no batch, so the other forms are simply tried in turn, and nothing is remembered.

## Long prompts

One threshold with two prices covers both providers that have one. A budget reserves at the higher price whenever a prompt has more bytes than the threshold has tokens, since that is all it knows beforehand.

## A join's rows in EXPLAIN

`tickets JOIN gold USING (id) WHERE id <= 150` filters both sides, and the two filters were taken as independent: 22 examples for 150. The samples had counted 150, but were only allowed to lower an estimate. They may now raise it, given both tables whole or 30 matches.
