# When a batch counts as collected

**Problem.** A batch was closed on any receipt, or on one 404. [Z2461](bugs/fixed/Z2461-one-404-loses-a-batch.md) and [Z2102](bugs/fixed/Z2102-short-results-count-as-whole.md) showed five ways in which paid answers were then deleted unread, bought again, and left out of the bill.

**Decision.** A collection compares the replies that it read with the provider's count. Without a count that adds up, every request must have a line. It stores what it has read either way.
What is lacking is written off only after three looks or more have missed it, over a whole lag from the first miss: ten polls, and at least 15 s.

| after the lag | bill | files |
|---|---|---|
| Some replies were read | The rest at their mean | Deleted |
| None was, or the batch is not found | Prompts and whole caps | Kept. It is looked for during a day, and a real receipt replaces the estimate |

**Options that were dropped,** none of them built:

- *Delete after the lag in both cases.* A proxy that answers 404 for a minute would still lose everything at a short `batch_poll`.
- *Look for a day in both cases.* One line that never comes would have a file of 200 MB downloaded at every poll.
- *Bill nothing for what is not read.* That is how a budget of 1,000 calls came to buy 1,125.
- *Start the lag again at any other fault.* A gateway with many 503s would never let a lost batch end.

**Cost.** A batch that truly lacks a line holds its job for the lag, five minutes by default, unless the deadline comes first. A batch that the provider lost unbilled still counts against the budget.
A cancelled batch without counts cannot show what it lacks, so it waits out the lag and is billed as read.
