# What a reply means

## The problem

An independent tester (a model) replayed replies that users of other systems had reported, and seven went wrong: [Z5100](bugs/fixed/Z5100-billed-reply-without-choices.md) to [Z5106](bugs/fixed/Z5106-cut-prompt-is-accepted.md).
Four had one root. Loose patterns decided what a reply meant, and a match could fail a row. The other three trusted a 200 without reading its name, counts or coding. No provider was called for any of this.

## Wordings

| option | why not |
|---|---|
| Recognise any stated limit on length, as the tester suggested | A limit on tokens for a minute is a stated limit too. That is how Z5102 came about |
| Give every refusal a trial by size | Probes of a text that really is too long fail as well, so its row would wait for ever |
| Wait a minute before believing `insufficient_quota` | Spent credit would take a minute to fail a query, for the sake of one provider whose message can be told |

So the phrases that fail a row are exact, and stand in one table. Whatever is not there goes to [the experiment](blame.md). That can cost tries, or hold a long row until `max_input_bytes` is set, and the job then quotes the gateway.
Nine of the old patterns have no source that we could find again. They are kept, and marked as unconfirmed.

The first guess was that only errors had this fault. Finish reasons had it too: any with `context` or `block` in it failed its row at once, as did any unknown one. They are now judged as an unexplained 400 is.
The price is that a row which always gets an unknown one is bought several times.

The generated test then found that rows which a gateway turns away gave no reason for their first minute, and again each time their trial was repeated. They now give one after 5 s.

## Names

The requested name is often not the one in the reply, so refusing all others would break every Azure deployment. Probes decide instead.

- **Replies are held, not bought again.** A worker's first wave can be thousands of requests. The request simply counts as open until the probes are back, so shared calls need nothing new. After a cancel they wait in the worker for the next statement with the same calls, which then sends the probes ([Z5272](bugs/fixed/Z5272-held-replies-are-lost-at-a-cancel.md)). Letting them vote at the cancel was simpler, but would store a guardrail's notices if it had blocked all of a small query's rows.
- **A name is learned once.** If probes could agree again, they would agree on the fallback whenever it answered everything, which is the case to catch.
- **Agreement is a lead, not a run.** Three equal probes in a row come by chance from a stand-in that writes a quarter of the replies. A name needs a lead of 4 over all others, or of 10 once two names have been seen. These figures come from the odds of a random walk.
- **`served_as` turns learning off.** Otherwise nothing could protect a worker that starts while a fallback answers everything.
- **The probes are outside the budget.** At first they were not, and a budget of one call for each row failed. If the gateway refuses them, the held replies vote instead.
- **A reply that counts no tokens shows nothing.** A guardrail's notice that echoed the requested name once unseated the name that had been learned.
- **The name is not kept in the store.** That would protect such a worker too, but needs a new kind of file, with its backup, erasure and loss.
- **Probes go before a batch is written,** and each line records the name that they had. At first the lines voted, and a fallback that wrote a whole batch won ([Z5201](bugs/fixed/Z5201-fallbacks-first-batch-is-stored.md)). Probing only when a batch has an unknown name would spare most gateways their one probe, but answers that come after a cancel have no job left to probe for them.
- **A text that only another model answers fails the statement.** It first failed its row, as an unexplained 400 does, and a router that picks a model by the text then made good rows NULL ([Z5490](bugs/fixed/Z5490-router-makes-good-rows-null.md)). Counting such rows would still have lost the first few. The price is that one text which a gateway always hands to a fallback stops a job, until that is declared or switched off.
- **A guardrail is declared.** Its billed notice has the same form as a router's answer, so no rule keeps promise 1 for both ([Z5491](bugs/fixed/Z5491-billed-guardrail-fails-the-statement.md)). The statement's error names both options. A reply under a name in `guardrails` is then the gateway's refusal of that text, and is tried as any refusal is.

Embeddings keep their own check, which is in the store and fails the statement at the first difference.

## Cut inputs

A bound by bytes alone fails good rows, since one token can hold a line of dashes. So the bound is the lower of three quarters of the words and an eighth of the bytes. For English, a cut shows once about half is lost.
An embedding's count under 120 is ignored: no context is so small, and some gateways report a constant.

A reply about many embeddings has one count, in which a long text's cut can hide. So a text over 960 bytes goes alone, until a lone text's count has shown that the context is large enough. Live, that costs requests mostly in a worker's first wave.

An independent tester (a model) broke the first version three times. Its bound of 4 kB missed a context of 256 tokens. It trusted the bytes of any text that passed, so one long word vouched for prose of its length.
And a server that leaves its cache's tokens out of every count made good rows NULL under a long instruction. No count tells that from a cut, and an option that turned the check off left the default wrong.
So the bound leaves the instruction out. The price is that a cut which only a long instruction causes does not show. 

A start that the texts themselves share is left out by such a server too ([Z5271](bugs/fixed/Z5271-shared-start-passes-for-a-cut.md)). One reply cannot tell that from a cut, but the context's size can, and any larger count shows it.
So a chat reply with a low count is held, as one under an unknown name is, until another reply has counted enough or a probe as long has been answered. Asking about the row again behind a nonce needed no holding, but bought a whole first wave twice.
The probe's every line has its nonce, since a server that cuts may keep the end of a text, and would find that cached. One name in front of servers with different contexts can now hide a cut at the smaller one.

Two short cuts in that rule let a cache hide a cut ([Z5512](bugs/fixed/Z5512-cached-tokens-hide-a-cut.md)). Cached tokens were added to the input's, "to err upwards", which is the unsafe way. And a chat count under 500 was taken for a gateway that does not count,
though a cache gives just such counts. Now every low count is held, and only a probe's own low count shows such a gateway. The generated test failed for about a third of its seeds before, and for none after.

- **The probe is inside the budget.** Unlike a name's probes it is as long as a row, and there could be 16 for each worker. The price is that a budget with room only for the rows fails at such a gateway, unless `max_input_bytes` is set.
- **The size is learned for each statement.** Remembering it would save probes, but a server that restarts with a smaller context would then go unnoticed.
- **A batch cannot wait for a probe.** Its lines are judged by the largest count in the batch, and by what the job's first live calls showed of the same deployment, which each line records. A probe line in each batch would be exact, but every honest provider would bill it.

## Base64

Asking once in each coding would cost a call that no row wants. Instead the first requests ask for plain numbers, and later ones in base64 must give vectors of the same size and magnitude.
A gateway that sends base64 whatever it is asked cannot be checked, and is taken to follow the API.

## `store`

Gemini and Cerebras refuse the field. Sending it only to OpenAI's own hosts would miss every company gateway in front of them. So it is sent to all, and dropped where a refusal names it before any request with it was answered.
A gateway that refused it without naming it then failed every statement. Dropping it after a run of refusals would leak rows after any passing fault, so probes try with and without it in turn.
