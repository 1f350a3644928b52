# Collected lists: order by origin, and sort only a copy

**Problem.** The order of labels is part of an answer's key, and a scan gives its files in any order. To steady the key, `OrderLabelLists` sorted the aggregate that fed a question, for all its readers,
and then guessed which other lists had to follow. Three fixes of that guess (M1, Z117, Z620) left five open bugs: Z537, Z601 and Z534 gave wrong rows, and Z535 and Z520 paid again in each run.

**Decision.** Two rules that do not know each other.

- `BreakListTies`: where a collected list reaches a question, every list of the statement breaks its ties by `RowOrigins`. Lists over the same rows then agree, with no search for pairs.
- `SortQuestionLists`: the call gets a second aggregate, with the order that the old rule gave the first. So the keys of plain collected labels stay. If nothing else reads the first, it is pruned.

| Option | Why not |
|---|---|
| Do not sort at all | Two scans still disagree (Z534), and every stored key of collected labels changes |
| Sort in `QuestionBuilder` | It changes the key of every written-out `ARRAY[...]` |
| Sort the key and not the prompt | Two prompts would share one answer |
| A scalar sort at the call | It cannot keep an `ORDER BY` and sort only its ties, nor sort a `string_agg`. Windows do use one, with a second list of ranks, since a window function has no order of its own |
| Add the origins inside `SpellOutOrder` | The copy must leave them out, and could not tell them from the user's keys. That pass uses origins only where it numbered rows as they came |

**A wrong guess.** The first design gave a copy to any list that is a question's only collected input. That brings back Z117: with `instructions => array_to_string(names, ',')`, the answer can be a position,
and `codes[answer]` would index an unsorted list. `labels[1:2]` would also show the model other labels than the query sees. So if the query reads any unsorted list itself, only labels and fields are copied, and only through
operations that ignore order, such as `||`.

**Cost.** These questions get new keys, and are bought once more: those with two collected lists, and those with a list in their text beside a list that the query reads. Their order now follows their table's files, so `OPTIMIZE` can change it.

**Left.** Rows of text files, system tables and an unordered `LIMIT` have no origin. Their lists come as they would with no call, and descriptions collected apart are refused.
Ties under a window's `RANGE` or `GROUPS` frame are not broken, since another key would part a row from its peers. The call's copy of such an array is sorted all the same.
