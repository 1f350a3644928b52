# G11. Budgets are passed several times over by a model that reasons beyond its cap
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aBudgetHoldsForAModelThatReasonsBeyondItsCap`, `LimitsInUseTest.aDailyLimitHoldsForAModelThatReasonsBeyondItsCap`, `LimitsInUseTest.aBudgetHoldsIfTheQuickRepliesDoNotReason`

**How it showed.** Each reply reported 800 reasoning tokens that its cap did not bound. A statement spent 2.41 under `max_model_cost = 1`.

**Cause.** A request reserves its prompt and its cap, whatever earlier replies were billed.

**The first fixes.** Each call site on each worker remembers the [mean](Z301-one-long-thought-stops-a-statement.md) by which replies passed their cap, and its later requests reserve that too. Until the first
reply, it keeps open only as many requests as fit an eighth of the statement's budget at 2,000 tokens each, and at least four. The test had billed
116,640 tokens of 50,000.

That held a budget only if replies reasoned about equally. An independent tester (a model) showed, as Z300, that the quickest reply is the one that reasoned least, and ended the slow start. A daily limit had none: the second test billed 66,420 tokens of 50,000.
Now a grant says what is left of the daily limit, and the slow start goes on, with one more open request for each two replies. The whole of that remainder may be at stake. With an eighth, as for a budget, a limit of 1 a day held a cheap model to about 100 open requests, and `CallGuardsTest` failed.

| Z300's script | limit | before | after, one run |
|---|---|---|---|
| half the replies reason | 50,000 tokens | 330,980 | 83,160 |
| reasoning is exponential | a cost of 10 | 26.01 | 14.43 |
| all reason alike | 2.5 a day | 20.01 | 2.46 |

**Cost.** A statement with a small token or cost budget, or little left of a daily limit, takes about two round trips to double its open requests. 2,000 calls at 400 a second took 8.7 s under 150,000 tokens.

**Uneven reasoning.** Requests that reason stay open longest, so the mean of the replies understates them. A request now reserves the second largest excess so far, within one to eight times the mean. One long thought therefore changes nothing,
and a few cannot stop a large statement. The third test failed before, and passes. No tester has tried this. Reasoning that no reply has foretold stays open, as [Z3602](../Z3602-unforeseen-reasoning-passes-budgets.md).
A window that doubles only once all its requests have replied was dropped unbuilt: one straggler would hold an ordinary statement for 40 s.

**The slow start, as a tester measured it,** with replies of 2 s and one run each: 300 rows under `max_model_cost = 1` took 20.3 s against 4.7 s, 2,000 rows under 5 took 21.4 s against 8.1 s, and 1,000 under a daily limit of 2 took 12.7 s against 4.3 s.
