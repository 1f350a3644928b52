# What one user can learn of another's rows and questions

A review listed three things that the manual admitted and the code left alone. Each was judged by one question: is it a silent change, loss or leak by default? All were judged from the code and its tests; no attack was timed.

| what the manual admitted | judgement | done |
|---|---|---|
| A killed coordinator's last 5 s of spending are "not counted" | The manual was wrong about the limit. A lost coordinator's reservation counts as spent (`LostSpendingTest.aKilledCoordinatorVoidsNoLimit`). Only the reported figures fall short, which is [Z412](bugs/Z412-last-calls-before-a-kill-are-not-counted.md) | Corrected |
| Comparisons reach the scans behind a view's barrier | A side channel. No hidden row, count or error comes out, but time and progress show whether a file was skipped, so repeated queries can find a file's least and greatest value of a column that the view shows. PostgreSQL's barriers admit timing too | Stated as a limit, with a materialized view as the remedy |
| Users of a model share its stored answers | It tells one bit, that somebody asked, to a user who already has the exact text and question and may put them to that model. It does not tell who | Stated as a limit |

## Why the last two stayed

Superseded by [whose answers](whose-answers.md) and [calls and errors behind a barrier](behind-a-barrier.md).

Hiding `progress` behind a barrier would close nothing, since the time tells the same. Only reading every file would, and then `WHERE id = 3` on a view reads 2 billion rows: see [the barrier's options](view-barriers.md).

With `share_answers = 'user'` as the default, each analyst would pay again for what the night's job has bought, and the bill is what the engine is judged by. Hiding `cache_hits` would close nothing, since the cost and the time tell the same.
