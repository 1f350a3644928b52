# Z5262. OpenAI may keep every row's text
Status: fixed
Found by: a reviewer (a model), on providers' specifications
Test: `DoubtfulRepliesTest.aProviderIsToldToKeepNoCopyUnlessItRefusesTheField`, `DoubtfulRepliesTest.noRowsRefusalLetsAProviderKeepCopies`

Requests left `store` out, so a project that logs by default kept them. They now say `"store": false`. [What a reply means](../../what-a-reply-means.md) has the options that lost.
