# Z3146. Beside `instructions`, a tag that is asked for by an example is cut
Status: fixed
Found by: a developer (a model), fixing Z3321
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

`Start with <reasoning>why</reasoning>` looks like data, so that part of the answer is dropped, as in 0.4.0. Data with an unclosed or empty tag looks like a request, so a thought under that tag stays. Taking all rows for data was [Z2457](Z2457-instructions-hide-asked-tags.md), and taking all for prompts was [Z3321](Z3321-tag-in-the-data-keeps-thoughts.md).

**Fixed in part.** An example now counts as a request if its sentence begins with an English verb such as "start", "answer" or "use" (`aPromptMayAskForAMarkerByAnExampleBesideInstructions`, seen to fail). No tester has tried this.

**No full fix is possible** from the bytes. Take the instruction `Be brief.`, the row `Beginne mit <reasoning>warum</reasoning>.` and the reply `<reasoning>It is late.</reasoning> Refund.` If the row is a prompt that the model obeyed, the element must stay. If it is a ticket, and the model always thinks under that tag, it must go.

**Fixed in 0.6.0** by [declared thoughts](../../declared-thoughts.md). No word of the prompt is read now. The reply is whole under `thought_end = 'none'`, and fails its row while the option is unset.
