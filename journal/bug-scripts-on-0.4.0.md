# The finders' scripts of earlier bugs, run on 0.4.0

All 124 of [these scripts](bug-scripts.md) ran at 771d52c7, six at a time, in about half an hour. The machine was busy, mostly with a load of 70 to 90 on 32 cores.
591 checks held and 14 failed. None showed lost data or a wrong answer. Later commits were not run.

| Failed checks | What failed | Account |
|---|---|---|
| 1 | F20's control got no row for texts of 15 MB | A regression, [Z1720](bugs/fixed/Z1720-long-computed-texts-fill-the-heap.md), which is open. It holds on ab2ea7d3 |
| 3 | `LIMIT 6000` asked about 8,124 to 10,209 inputs after a lost node | [K10](bugs/K10-replay-spends-limit-again.md), open |
| 1 | Two subqueries with a `LIMIT` and no equality timed out | [K17](bugs/K17-subquery-makes-every-pair.md), open |
| 1 | An endless recursion went on under a computed LIMIT, and under a correlated filter | [Q3](bugs/Q3-limit-misses-an-endless-recursion.md), open |
| 2 | A rejected row failed a join key, subqueries and set-returning functions | [K21](bugs/K21-rejected-row-fails-the-statement.md), a limit. It also failed an aggregate's argument and a `ROLLUP` key, which that page does not name |
| 1 | C17's number printed with another last digit | The check is wrong, as before: both spellings are one `float8` |
| 1 | J2's script stopped with 22023 at another engine's Iceberg folder | Deliberate: step 3 of the [changelog](../CHANGELOG.md). With `external_version = 'newest'`, its 17 checks hold |
| 3 | Three scripts stopped at a port that was taken | The run's narrow range of ports, with consoles among the ephemeral ones. Run again, their 28 checks hold |
| 1 | A job moved from a live coordinator while the store was slow ([J6](bugs/fixed/J6-slow-store-takeover.md)) | Load: ab2ea7d3 does the same on crowded cores, as below |

With those five scripts run again, 621 checks hold and 9 fail.

## The script of J5 and J6

| Run | 771d52c7 | ab2ea7d3 |
|---|---|---|
| Among the others | J6 failed | Not run |
| On a quiet machine | Held twice | Held once |
| Three of each release at once, on 4 cores | J5 failed in all three | J6 failed in one, and J5 held in all |

J5 gives a job of 40,000 rows 55 s, while a wiped worker is cut off from the store. In the three failures the job was 71%, 87% and 98% done, and still made 1,000 to 2,000 calls a second.
So it did not hang, but this release seems slower there when cores are short. The cause was not looked for.

## Checks that prove less than they seem to

The main checks of [G20](bugs/fixed/G20-torn-ask.md) and F20 held with no row of 15 MB returned. With `model_sub_batch = 1`, F20's script got 147 rows, all right. G20's was not run again.

The checks of K9 and M8 held, though other parts of both bugs are open. One pass proves little for the bugs that [depend on timing](bug-scripts.md).
