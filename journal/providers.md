# A second API, and a bill that is the provider's

**Problem.** Anthropic's OpenAI-compatible endpoint is reported to ignore schemas and caching. Its limits on input and output are separate. Azure's users often have no fixed key. And the cost that we counted knew neither cache writes nor tiers.
No hosted service was called: the facts come from the providers' SDKs and guides, and the figures from the fake model service, which the official Java SDKs check.

## One prompt, two spellings

A second provider class would have repeated the caps, packing, schema trust and the reading of thoughts. So `ChatPrompt` keeps all of that, and a small `ChatApi` spells requests and replies. The API is no part of an answer's key.

Two guesses were wrong. The API version is no longer `2023-06-01`: the SDK sends `2026-10-21`, and has no temperature. And bounds in a schema are not supported, so `ai_score` would have lost a wave of requests on every worker. They now go into descriptions.

## Marks for the prompt cache

OpenAI's older models refuse the marks, and its newer ones write every row to the cache, at a higher price, unless told not to.

| option | why not |
|---|---|
| Always mark, and learn from a refusal | It changes the form of requests for every compatible server, and an unknown wording would fail statements that work today |
| Tell by the model's name | Names are the gateway's own |
| Chosen: mark once `cache_write_price` or a reply shows that writes are charged | Without that price, the requests before the first such reply are written whole |

Marks alone were not enough. An entry can be read only after its first reply, so a first wave all pays to write. For 1,000 rows under an instruction of 2,100 tokens, on two workers with answers in 100 ms, one run each:

| | OpenAI's API | Anthropic's |
|---|---|---|
| No cache, computed from the tokens | 0.321 | 0.321 |
| Marks | 0.0702 | 0.0947 |
| Marks, and each owner's first request goes alone | 0.0358 | 0.0361 |
| `EXPLAIN` | 0.0356 | 0.0356 |

The wait costs such a statement one more latency, and 5 s at most. A budget reserves input at the highest of its three prices. A request whose reply nobody reads is counted at `input_price`, which is too much where it was cached.

## The output limit

Folding output into `tokens_per_minute`, as the larger of a request's two shares, needs no change of the control plane. But a mix of long prompts and long answers would then use half of each limit. So it is a fifth limit.

A permit holds the cap, and is settled to the answer. Holding only the likely answer would use more, and could pass the limit when answers grow. It cools from the reply, since Anthropic counts tokens as they are written. In the simulation, with answers of 500 tokens on average:

| cap | latency | used |
|---|---|---|
| 1,000 | 0.3 s | 98.2% |
| 1,000 | 3 s | 89.7% |
| 4,000 | 3 s | 68.6% |

It held through 100 random fault schedules, whether tokens were counted on arrival or at the reply. Learned caps would help the last case, and are not used for this limit yet.

## Tokens

Requests for OAuth tokens go through `GatewayClient`, so they share its handling of `ca_file` and proxies, and block no thread. The JDK's client or an OAuth library would have needed both again, for one form and one reply.
The client logs in by HTTP Basic alone, which RFC 6749 requires every server to take. A 401 discards a token only if it has worked or is 10 s old, so a gateway that refuses all tokens causes no storm.
