# Z3146. Beside `instructions`, a tag that is asked for by an example is cut
Status: open
Found by: a developer (a model), fixing Z3321
Test: `RealRepliesTest.aPromptMayAskForAMarkerByAnExampleBesideInstructions`

`Start with <reasoning>why</reasoning>` looks like data, so that part of the answer is dropped, as in 0.4.0. Data with an unclosed or empty tag looks like a request, so a thought under that tag stays. Taking all rows for data was [Z2457](Z2457-instructions-hide-asked-tags.md), and taking all for prompts was [Z3321](Z3321-tag-in-the-data-keeps-thoughts.md).
