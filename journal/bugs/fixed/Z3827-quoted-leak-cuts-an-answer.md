# Z3827. An answer that quotes a leaked thought loses its beginning
Status: fixed
Found by: an independent tester (a model), on the fixes of replies
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

The mend of [Z3682](Z3682-named-tag-cuts-an-answer.md) still ended a thought at a tag that touches a word. Beside a row that held the tag, `such as "some thoughts</think>reply"` and `用户反馈API</think>标签泄漏。` were cut: 9 of the tester's 24 answers. No release had the bug.

The rule is deleted, and the test's new cases were seen to fail with it.

**Cost.** Thoughts that end so leak again, as in 0.4.0 ([Z3202](Z3202-thought-beside-a-row-with-tags.md)). The checks that they are cut are now that bug's expected failure, and this test's thoughts end with a sentence or a line.

**Superseded** in 0.6.0 by [declared thoughts](../../declared-thoughts.md), which deleted these rules and their tests.
