# Estimates

**Problem.** "What share are angry, by month and product" took 700,000 calls on a million tickets, and a proxy's answer was too low in all 60 groups. The target was one point for at most 10,000 calls a group,
3 s for 100 million rows, and intervals that cover in 93.5% of runs. [The design](../docs/internals/estimates.md) says what was built.

## Who computes the result

| Option | Judgement |
|---|---|
| The coordinator holds the sample, asks, and puts constants in the plan | Not built. Its calls would miss deadlines, pieces, the count of failed rows and `EXPLAIN ANALYZE`, and two million texts would pass through one node |
| One plan, which joins each row to its group's size | Not built. The test of the draw would stand above the join, so every text would be read |
| **A plan that takes each group's lowest draws, and a strategy that only tells the scan what to skip** | The sample does not depend on workers, order or stored answers, and no decision need be stored |

The intervals are exact ones. In a prototype, stopping when a normal interval looked narrow covered a 0.4% label in 32% of runs, and using whatever answers were stored covered it in 0.3%.

## Rows that do not serve

A fixed sample breaks the promised width when texts are NULL, or when a `FILTER` or a model picks the rows. So an estimate takes rows until enough serve, which is also what `relative_error` needs.
One mechanism of rounds does both. Its price is that each round waits for its slowest call: a 0.5% label within 10% took 18.6 s, of which the quota explains about 6.

At first, a round without calls read the whole sample to look for NULLs, and then the plan read it again. A pilot of 660 rows replaced that. I expected it to halve the time. It only took 1.7 s to 1.4 s with stored answers,
on a machine whose load had changed, since hashing 100 million positions (3.7 s of CPU a pass) costs more than the pages of these short texts. It stays because it reads a fifteenth of the pages.

## A first try without the pilot

The night's estimate samples 405 of a million tickets. Once warm and with instant answers it took 0.31 s on two workers, and half of their samples were in zstd: each drawn row costs a page of 256 KB.
The pilot read 151 such pages, which the sample's 556 then read again, and it was a plan of its own. One blank text among those 151 added a fourth plan.

| Option | Judgement |
|---|---|
| Prove from the files' statistics that no text is NULL | A blank text does not serve either, and no statistic counts those |
| Put the pilot into the count's plan | It needs the count for its rate |
| **Run the sample at once, and let its plan fail before any call if too few rows serve** | Two plans, also where up to a seventh of the texts are NULL. Otherwise the rounds follow, and the try has cost one pass |

The result and the calls are the same either way, since an estimate takes the lowest draws. Only a query of one ungrouped estimate, whose client wants all rows, tries this. With groups, another group's calls could be under way when one falls short.
The gain is a count, of one plan in three and a fifth of the pages. Its time was not measured.

## Joins

These are of 100 million rows, whose texts compress to under 10 bytes, joined to 1,000 accounts. They make no call, and ran on eight busy cores, once or twice each.

| Draws | Texts | CPU seconds |
|---|---|--:|
| A hash of both files' names, for each joined row | All read | 162 |
| The same | Only those of listed rows | 110 |
| **One at each scan, combined above the join** | All read | 33 to 37 |
| | **Only those of listed rows** | 29 to 46 |

I had blamed the texts, and built the list first. The profile then showed that the join copied a file's name for each row, and that the draw hashed it again. The last two rows also compare draws as integers, which was not measured apart.

The list gains nothing on such texts. On 10 million real ones of 344 bytes, it took 6.3 s of CPU to 4.9 for two samples of 9,704 rows, and 5.6 to 3.0 for samples of 405. It stays, since samples of larger tables are sparser still.

## Coverage on real text

MultiDoGO (Amazon), three times over and sorted by label, with people's labels for the model's and the answers of one keyword stored: 2,000 samples of `estimate_count(error => 0.03)`, by 50 labels of 0.01% to 39%.
Coverage was 97.0% on average, and 94.3% for the worst label. That counts a label that was never met as covered if it is under the notice's bound. Among only the runs that met it, the worst label was covered in 90%,
since a very rare label has a row only when it was lucky.

One query with a growing sample gave the same digits on 1, 3 and 8 workers, with a worker killed, and as a job whose coordinators were both killed.

## Found while trying it

- The notice, and the rates in EXPLAIN, told the reader of a view how many rows it hid. EXPLAIN now prints no rate.
- An inner join with the groups' sizes made the planner scan the table once more, to skip groups without a partner. It is a left join now.
