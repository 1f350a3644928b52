# Declared thoughts

**Problem.** Some models write a thought before their answer, in the same text. Up to 0.5.0, `Thoughts` and `ThoughtMarker` (344 lines) guessed where it ended, from ten markers,
the place of each in its sentence, and English verbs in the prompt. Each mend of a leak cut a right answer, and each mend of a cut leaked:
[C6](bugs/fixed/C6-answers-dropped-as-thoughts.md), [Z69](bugs/fixed/Z69-quoted-marker-exposes-a-thought.md), [Z960](bugs/fixed/Z960-answer-that-names-a-marker.md), [Z2457](bugs/fixed/Z2457-instructions-hide-asked-tags.md),
[Z3321](bugs/fixed/Z3321-tag-in-the-data-keeps-thoughts.md) and [Z3827](bugs/fixed/Z3827-quoted-leak-cuts-an-answer.md). This page supersedes their rules.
[Z2009](bugs/fixed/Z2009-unknown-thought-markers.md), [Z3146](bugs/fixed/Z3146-tag-asked-for-by-example-is-cut.md) and [Z3202](bugs/fixed/Z3202-thought-beside-a-row-with-tags.md) each showed two
cases with the same bytes and different right answers, and concluded that no fix was possible. That was the wrong guess: it holds only if every reply must give a value.

**Decision.** The model's [`thought_end`](../docs/operate/gateways.md#thoughts) says how to read its replies, and a reply that can be read in two ways fails its row.

| Option | Why not |
|---|---|
| Refuse every model until it is declared | Every view and schedule would stop at the upgrade, though most replies have no markup |
| Put the option in an answer's key | Declaring `'none'` would buy every stored answer again |
| Ask for prose inside JSON | It changes every request, and small models write worse prose there |
| Let any `</` in the request excuse any `</` in the reply | A ticket's `</p>` would let `<ponder>Hm.</ponder>` through. Tags are compared with their names |
| Let the request excuse a known end too | That is Z3202: the row's `</think>` hides the model's |

**Stored answers** are held to the present declaration when they are read. Nothing is deleted, so declaring `'none'` later brings back what was passed over.
The test for tags needs the row's text, and a replay sends only keys. So an owner that finds markup gives the call back, and it comes again with its text.
The cheaper way was a mark on answers that passed when they were bought, as 0.5.0 had. But old answers have no such mark, and all that quote HTML would be bought again.
A random answer is never passed over, since it cannot be bought again.

A batch's answer did not replace a stored one that counted as missing, so its job would have paid again, live. It now replaces an older one that may hold a thought.

**Packs.** A pack's JSON is taken whole, but each prose answer in it must pass against its own row. Otherwise a pack would store answers that a later read counts as missing.

**Checked.** With the rules of 0.5.0 put back, all 20 seeds of `ThoughtsTest`'s oracle fail. Without the test of stored answers, all six of `StoredThoughtsTest`'s do.
On a store that 0.5.0 wrote, 5,000 stored answers, 500 of which quote their rows' HTML, were all used again with no call.

An independent tester (a model) got thoughts through that end in full-width bars, or in `<unused95>`. Both count now. Their forms are from memory, and were not seen from a model.

**Left.** A thought in plain words passes. So does one under an unknown tag that the row holds too. An answer that is itself one leading `<think>` block loses it while the option is unset.
Under a marker, a reply with no thought that quotes the marker once is cut, so a model that thinks only sometimes needs its server's parser.
