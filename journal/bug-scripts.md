# The finders' scripts, run on the fixed code

Most [bugs](bugs/README.md) came with a script that shows them on real processes. The scripts are the testers' own, and are not in this repository. Each had been rerun
with its fix, but never all together. They were run once at ad65fbf6, three at a time, on a busy machine.

| Scripts | With a failure | Checks that hold | Checks that fail | Time |
|---|---|---|---|---|
| 124 | 9 | 613 | 15, of which 2 are scripts that stopped early | 67 minutes |

The scripts of later finds, whose ids start with Z, are not part of the set.

## Failures of bugs that were recorded as fixed

| Bug | What failed | Verdict |
|---|---|---|
| [S5](bugs/fixed/S5-cut-from-the-only-owner.md) | A job whose worker was cut from the gateway's owner made no call for 16 s, and gave no reason | Only partly fixed. This is the symptom of [Z274](bugs/fixed/Z274-cut-job-stops-giving-its-reason.md), which had been thought to need a proxy |
| [B1](bugs/fixed/B1-autosave-undoes-a-statement.md) | The script ran out of its 200 s before its third case | Fixed: a copy with more time passes. The delay was a new bug, Z413: a `SAVEPOINT` ignored a cancel for three minutes while the store was frozen |
| [T2](bugs/fixed/T2-merge-keeps-an-uncommitted-change.md) | The script stopped in its control, waiting for a write | The script's timing. Its holds last 14 s at most, and a copy that reached the race passed. The test forces that race, and fails without the fix |
| [C17](bugs/fixed/C17-small-wrong-answers.md) | One number printed with another last digit | The check is wrong, since both spellings are one `float8`. Its cases are now in `PromptsTest`. This is the only failure in [C2](bugs/fixed/C2-nulls-behind-a-cache.md)'s script, whose own checks hold |

Two more scripts show nothing either way. [R12](bugs/fixed/R12-failed-insert-has-committed.md)'s passes, but no longer makes memory run short, so `FullHeapTest` is the evidence. [Z5](bugs/fixed/Z5-rerun-forgets-a-write.md)'s, run apart, waits for a call
in a string that is now refused. `RebindingTest` checks that the refusal leaves nothing, and that the same conflict on an existing gateway gives 40001.

## Failures of open bugs

Each of these 11 checks fails on a part that its entry gives as open.

| Bug | What failed |
|---|---|
| [K6](bugs/fixed/K6-failed-iceberg-commit-is-read.md) | Another engine's failed commit was read |
| [K9](bugs/fixed/K9-limits-that-ask-about-every-row.md) | A LIMIT whose count is a column made 10,000 calls |
| [K10](bugs/K10-replay-spends-limit-again.md) | In three checks, `LIMIT 6000` asked about 8,398 to 10,184 inputs after a lost node |
| [K17](bugs/K17-subquery-makes-every-pair.md) | Two subqueries with no equality timed out |
| [K21](bugs/K21-rejected-row-fails-the-statement.md) | In two checks, a rejected row failed a join key, a subquery or a set-returning function |
| [M8](bugs/fixed/M8-more-limits-that-stop-nothing.md) | A LIMIT over a sample in an `EXISTS` made 12,000 calls |
| [Q3](bugs/Q3-limit-misses-an-endless-recursion.md) | An endless recursion went on under a computed LIMIT, and under a correlated filter |
| [S12](bugs/fixed/S12-proxy-stall-passes-the-quota.md) | A second had 65 requests under a limit of 25 |

One pass proves little for the bugs that depend on timing: E3, G20, G21, H15, J11, N3, O13, P5, T3, U2 and X5.
