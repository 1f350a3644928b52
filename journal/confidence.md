# How a confidence reaches SQL

**Problem.** A small model is right about most rows, and a user could not tell which. OpenAI's `logprobs` can, but `ai_confidence(call)` must cost no second call, and must survive the store, batches and views.

| option | verdict |
|---|---|
| A second call site with the same key, which reads the stored answer as a number | Every planner rule would work unchanged. But each row would be asked for twice, a random answer has a key for each site, and labels from a subquery would have to be sorted alike in both. Not built |
| A third column of every call | It touches each rule that knows a call's two columns. Not built |
| A shape that wraps a label's | Every reader of stored bytes would have to know it. Not built |
| **A suffix on the stored answer, and a mark in the column of errors** | Chosen. That column already marks a proxy's answers, so those give NULL with no further code |

The suffix starts with a byte that UTF-8 never has, so a reader that wants only the label needs no word about the model.

**Which tokens.** Those that overlap the value's bytes, found by parsing the reply. Searching for the label's text would find it in a thought, or in the key `answer`. A token that holds a quote and part of the label counts whole.
Each part of a fused reply is rated too. Otherwise an answer that was bought fused would have had no confidence for as long as it was stored.

**On a real server.** `RealServersTest` gives llama.cpp a model whose probabilities follow from its weights, and gets them back to within 1%. They are those from before the grammar narrowed the choice, so a model that would rather write prose looks unsure. No hosted model was tried.
