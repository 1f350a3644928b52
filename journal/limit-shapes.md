# A generator of shapes under a LIMIT

**Problem.** The planner lists the shapes in which a LIMIT stops calls, and every other shape asks about all rows. The rows stay right, so no ordinary test fails.
Two rounds of fixes each added a few shapes, and testers then found six more (Z2401 to Z2406). `LimitedQueries`, the earlier generator, had only shapes that passed.

**Design.** `LimitShape` stacks 20 operators up to three deep, under five endings: no order, ascending, NULLs first, an offset, and a key that can fail. That makes 42,100 shapes.
`LimitShapesTest` runs the 100 of one operator, and 60 seeded deeper ones. It was written before any fix, by a developer (a model) who builds none.

- The model accepts every text, and the query compares its answer with a test of the id. So the same query in plain SQL gives the reference rows, and the rejected ids are known.
- Each operator's texts have a tag, so the gateway counts each call site alone. One bound for the whole query would let a cheap site hide a costly one.
- A value's site may make n + W x B calls. A predicate's may add the offset, and the rejected ids that sort before the last row.

**Where it is generous.** With no order, all rejected ids go free. An id that any operator rejects is free for all of them. So a shape that passes may still break the promise.

**Where it may be too strict.** It does not yet know whether the planner's own reason for asking about every row is one that the promise excuses. It excuses only a full join whose NULL keys depend on answers.

**First result.** All the shapes that ran gave the right rows, in 21 s. Of the 160, 46 made too many calls. About half have the quotient as their key. Some fit none of the reports, and count under [Z410](bugs/fixed/Z410-limits-that-explain-excuses.md):

| Operators, lowest first | Ending | Calls at one site | Bound |
|---|---|---|---|
| `FILTER`, `INTERSECT`, `INTERSECT` | an offset | 240 | 92 |
| `ROW_COUNT`, `JOINED_GROUP`, `NOT_EXISTS` | no order | 206 | 21 |
| `ROW_COUNT`, `NOT_EXISTS`, `INTERSECT` | NULLs first | 240 | 21 |

No shape may be removed to make the test pass.

All of them keep the bound since [candidates come first](candidates-first.md). The test now also fails if `EXPLAIN` names an `Obstacle` that the promise does not excuse.
