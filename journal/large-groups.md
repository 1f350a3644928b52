# ai_agg over a group of any size

## The problem

`ai_agg` was a model call on an `array_agg`. That keeps it out of every planner rule, but a group is then one value, and 70,000
tickets failed with 53200.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The array is a handle to a spill file | The aggregate's rows may cross an exchange or a job's stage before the call, and the file does not go with them |
| A handle to an object in the store | It needs a lifetime of its own through replays and resumed jobs, and its own collection |
| The aggregate operator asks the model as it goes | Calls would no longer be plan nodes, and groups that `HAVING` drops would be paid for |
| Group by key and part, then by key | Every other aggregate of the query would have to be split in two, and `DISTINCT` ones cannot be |
| **A window function cuts a large group into parts, below the aggregate** | Sorting, spilling, pieces and the call operator are the existing ones. The other aggregates see the same rows |

## Details that mattered

- **Small groups must not change.** A group under 4 MB makes the same requests with or without the rule, so a wrong estimate costs
  two sorts and never an answer. Parts end where chunks do, so a large group's first level is unchanged too.
- **Calls below an aggregate come before the `CASE` that guards them.** `CASE WHEN count(*) < 1000 THEN ai_agg(...)` is how someone
  keeps large groups out. So the guard's aggregates are computed again as windows, and only a wanted group has parts.
- **A failed part must not vanish.** Under the `null` policy it is a NULL, which an aggregate would skip. It is collected, and fails its group.
- One level shrinks a group about 350 times, which serves up to about 10 GB. The rule adds levels from the table's size.

## Time

40,000 tickets at 3 s took 24.3, 26.7, 25.1 and 30.1 s in `bench shapes`, on a busy machine. An earlier single run had given 16.5 s, so I took that for my doing. But
the commit before (40576b3), run beside it, took 27.1, 24.2, 23.6 and 26.7 s. The time is the slowest of 1,738 calls, of which 1% take 20 to 40 s, and then two more levels.
A simulation of just those latencies, 200 groups for each cell, gives these medians:

| Stragglers are hedged after | One array | 27 parts | Further calls |
|---|---|---|---|
| **9 s, as for any call** | 23.2 s | 23.4 s | 1.4% |
| 6.7 s | 20.7 s | 20.6 s | 3.4% |
| 5.5 s | 19.0 s | 19.4 s | 7.9% |

So parts cost next to nothing, and the goal of 20 s has a price in calls. I left hedging alone.
