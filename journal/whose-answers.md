# Whose stored answers a statement uses

## The problem
All users of a model shared its answers. [An earlier review](what-users-learn-of-each-other.md) judged that this told "one bit" to someone who already had the text. That was wrong: texts are often guessable, and a tester with only `USAGE` on a model
learned which of two a closed table held ([Z5300](bugs/fixed/Z5300-stored-answers-confirm-a-guess.md)). Under `model_cache = 'only'` a guess costs nothing.

| option | verdict |
|---|---|
| Hide `cache_hits`, and refuse `'only'` | Cost and time tell the same. Not built |
| Share an answer with whoever may read the tables that its text came from | It guesses at what a text is made of, and an answer would need a list of sources that changes with each grant. Not built |
| Default to `'user'`, with `'all'` as the only other choice | Analysts would pay again for what their nightly job bought, and would set `'all'` |
| **Default to `'user'`, and let the option name a role** | Chosen. One declaration brings the saving back |

## How it works
`AnswerScope` gives the bytes that are hashed into a key: none for `'all'`, the user for `'user'`, and the role's id for its members. The first two are the keys of 0.5.0. A role goes by its id, so a later role of the name finds nothing.
Administrators are no members by default: they could learn nothing new, but the members could then confirm the administrator's texts.

A materialized view has a namespace of its own, so its keys matter only for reaching the common one. They keep one scope whoever refreshes it: the role, or the first refresher. Keys by the present refresher would have bought the whole view again whenever an administrator refreshed it.
A refresher from outside that scope does not reach the common namespace.

Stored answers name no payer, so the upgrade cannot sort them by user, and declares `'all'` for existing models. Their users stay exposed until an administrator changes that.

## What `'user'` had missed
Both were found by reading, when it became the default.

- The refresh of another user's view kept out of the common store, but still waited for that user's equal calls in flight, and borrowed from their open batches. One function now decides for all three.
- The notes that a question has had answers, and that a random answer's text has failed, had no scope. They decide whether a statement survives its first hundred failures, so they told of others' questions. They now have the answers' scope. A model that already had `'user'` loses its old notes once.

A provider's prompt cache is shared by all who use one API key, and we cannot divide it.
