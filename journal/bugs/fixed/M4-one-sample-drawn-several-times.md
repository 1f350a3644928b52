# M4. One sample is drawn several times
Status: fixed
Found by: an independent tester (a model), on where model calls are placed
Test: `CallCountTest.makesTheStatedCalls` (samples.calls)

| how it showed | cause | fix |
|---|---|---|
| A WITH query's sample differed for each outer row of a subquery | the correlated condition was pushed below the sample | `PushDownFilters` holds it above |
| It differed in each round of a recursion | `SkipUnjoinedGroups` joined the sampled rows with the last round | it leaves them alone |
| A function's parameter had several values in its subquery | the argument was copied into the body | `UserCallBinder` computes the arguments once, in a subquery around the body |
| A row that `ai_error` had passed got NULL | `LiftCalls` forgot samples at a join | it keeps them, and `NameTestedSamples` carries them through shared rows |
| Two functions over one named window had two orders | the window was bound for each | each key is bound once |
| A sampled key in HAVING gave 42803 | the two calls had different numbers | `Draws.indexAmong` ignores the numbers |

The suggested fix for the first two was to share any WITH query that takes samples. That would sample all its rows under a LIMIT or a look-up by key. It was tried for
recursions alone and changed nothing, since `NarrowShared` puts a query with one reader back in its place.

Keeping samples across joins is right only if equal terms are one call in the text, which [Q4](Q4-alike-draws-are-merged.md) sees to.
Costs: a recursion samples all rows of a table that it joins, once, and a subquery with a condition other than an equality samples all rows of its WITH query.
