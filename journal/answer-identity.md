# What an answer is, apart from how it was fetched

## The problem

An answer's key held the gateway's URL and the output cap. The cut-off error advised raising the cap, and the outage
advice was to change the URL. Following either bought the whole job again: 2,000 requests where about 36 were due, and
30,432 in place of 18,360. One API's request format was also in the key, and in 15 files of the call path.

## Keeping old answers

| option | verdict |
|---|---|
| A new, clean key | Loses every answer that was paid for. |
| A new key, and the old one on a miss | Two look-ups for each miss for ever, and the old key still changes with the URL. |
| Rewrite the stored keys | Impossible: only hashes are kept, not texts. |
| **Freeze each model's URL and cap at the upgrade** | One key, one look-up. Its form keeps some fossils. |

A new model has an empty origin, so both kinds share one function. The old default caps are a separate table in
`AnswerIdentity`, which lets the real ones move: translation's did at once. The sentence that states an answer's shape is
added by the provider and is no part of the key, or adding it would have lost every stored label.

The asker sends the finished question, not the function's arguments. Before, the asker hashed one wording and the owner
wrote another, which in a rolling upgrade could store an answer under the wrong key.

Label order stays in the key, since a real model's answer depends on it. Sorting every list would have broken "labels
reach the schema in the order given", so only lists that a query collects get an order.

## The price: a URL can change the model

For chat that is the administrator's call, and `ALTER` says so. For embeddings it silently ruins every comparison, so the
reply's `model` and the vector's size are checked. I first meant to keep that mark among the answers. But those are sharded
and reach the store a second late, so two short statements on different owners could each set their own. It is one
put-if-absent instead.

## Dialects: learned, or options

An option is right where a wrong guess would change answers or sharing (`temperature`, `system_message`). Where our own
check of the answer makes any wording safe, the provider adapts: the cap's field, base64, room for reasoning, a refused
schema. Stand-ins for labels with quotes could have been sent always. They are sent only after a refusal, so that a gateway
which accepts the labels sees them as written.

The words of an error pick a remedy or a message. They never decide alone that a statement fails.

## Typed columns

`ai_generate` is one JSON answer, from which ordinary expressions read the columns, so the planner needed no change and
LIMIT, guards and sharing came free. A cast that fails there would end the statement, and the bad answer would already be
stored. So the owner checks ranges, dates and lengths first, where a failure is still the row's alone.

A JSON Schema library was the obvious checker. I wrote a small one for three reasons: the schema has to be walked anyway to
make its strict form; answers are mended (`"12"` for 12), not just judged; and the check runs on the thread that serves
everyone's calls, where a user's `pattern` or recursive `$ref` must not run at all.

## Stating the shape only where it is needed

Some gateways ignore `response_format`, so each typed question stated its shape in the prompt too. That raised the reference job's bill by 4.7%.

| option | verdict |
|---|---|
| A shorter sentence | Saves a third of it at best. |
| Leave it out until an answer is off the schema | On a gateway that ignores schemas, every request of the first second is bought twice, and a small query is all first second. |
| An option | The default would be wrong for someone. |
| **State it until one trial without it comes back as an object** | Only the schema names that object's key, so the reply is proof. A failed trial costs one request a worker, and waits for 256 answers. |

A reply that is not an object ends the trust for good, and its row is asked again, since one model name can lead to several servers. Documents always keep their sketch: a server that only
constrains the output never shows the model the schema, and their names and descriptions are the question.
