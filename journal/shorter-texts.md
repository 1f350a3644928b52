# Fewer tokens in a text

**Problem.** Tickets are mail: HTML, with each earlier message quoted again, and billed by the token. A tester (a model) also found that only `ai_summarize` and `ai_agg` could take a text longer than the model's context, and found no chunker.

| need | option | judgement |
|---|---|---|
| HTML | Patterns that delete tags | Wrong for scripts, comments, entities and unclosed tags |
| | jsoup's whole tree | A node for each tag and text, so 16 MB of markup takes many times that. Not built |
| | jsoup's streaming HTML parser, dropping what is written | Built first. On random bad markup it lost words, since a browser's rules add to earlier elements |
| | jsoup's streaming XML parser, where tags nest as written | Built next. XML's rules lost the rest of Outlook's mails ([Z6100](bugs/fixed/Z6100-strip-html-reads-xml.md)) |
| | HTML trees of pieces of the text | A cut may fall in a comment or a script, which only a tokenizer can tell. Not built |
| | **HTML's tokens, and a stack of the open blocks** | Built. jsoup has no public tokenizer, so this one is ours, and the tests compare its words with jsoup's tree |
| Quotations | A library | We found no maintained one for Java |
| | **A reader of lines** | Built. Patterns see only lines of up to 300 characters, so the work is linear. What is in doubt stays: a bare `--`, "Sent from my phone, but...", "On Monday my bank wrote:" before unquoted lines |
| Chunks | Cut at the last paragraph that fits | A title before a long paragraph becomes a chunk of its own |
| | **Leave a paragraph, sentence or word to the next chunk only if it fits that whole** | Built. The JDK's sentence iterator was left aside, since it needs a capital after each stop, and many tickets have none |
| Overflow | Cut to the model's context | Nobody declares that, and tokens differ by model |
| | **Halve after each refusal** | Built, in the code that already did so for `ai_agg`. The shortened text depends only on the text, so its answer is found again |

**What it costs.** On a worker of 1 GB and a busy machine, texts of 4 and 16 MB took 0.8 and 0.9 s in 0.6.0's `strip_html`, 0.4 and 1.3 s in its `strip_quoted`, and 3.7 and 12.7 s in `ai_chunks`, which counts each token several times. Each was run once.

A text that is n times too long takes about log2(n) refused requests, in each statement, since failures are not stored. They count against the quota and `max_model_calls`. A model's `max_input_bytes` spares them.
Up to half of the context goes unused. How many tokens the two `strip_` functions save on real mail was not measured, since we have no such mail.
