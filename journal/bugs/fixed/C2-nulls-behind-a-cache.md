# C2. An outage, spent credit or a bad key gives NULLs, and a job commits them
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.aCachedAnswerToAProbeProvesNothing`, `GoodRowsTest.creditThatCoversOnlyShortRequestsFailsTheStatement`

**How it showed.** A gateway that answered "Reply with OK." from its cache, and gave 401, 402 or 503 to every row, made every row NULL. So did credit that covered only short requests.

**Cause.** One answered probe stood for "the model works". The probe's text never changed, and was shorter than any row.

## The design that the failed-call bugs share

A row fails only if the model finished a reply that cannot be used, or if the row keeps failing while controls are answered, beyond chance. [The earlier entry](../../blame.md) has the
statistics, which are unchanged. What changed is what may count as a control, and as a try.

| a row could be failing for | so | bugs |
|---|---|---|
| nothing of its own, while a cache answers the probe | each probe has a nonce (`ProbeText`) | C2 |
| its size | after 401, 404, 503 or 529, a conviction only opens a second trial, against requests at least as long (`SizeTrials`). If those fail too, the row is cleared for 90 s and waits | C2, G8 |
| spent credit | a conviction on it fails the statement (`Charge.Kind.NO_CREDIT`) | C2 |
| a limit that passes | a 429 is no try, and a fault with `Retry-After` needs the second trial. A minute of only waiting is an outage | G8, C3, C14 |
| its turn at a balancer | the number of requests between its tries sweeps a range (`Evidence.nextGap`) | G18 |
| our own cap | only a refusal of every cap in turn counts (`OutputCap`) | G4, G5, G10 |
| the other open requests | after llama.cpp's 500 for a full context, it is sent with nothing else open | G3 |

The exception that believed "too long" and "filtered" for an owner's first 100 rows is deleted. A suspect is charged with the failure that it met most often, so one stray 402 does not
turn a bad text into a failed statement.

**Cost.** A text that the gateway refuses now always needs proof. A query of 10 rows, 3 of them too long, went from 10 requests to 56 (one run), and the probes among those are billed. A lone bad
row takes up to 10 tries and under 25 requests in all. A long text that alone draws 401, 404 or 503 takes two trials, and the second one's probes are as long as the text.

**Tried, or thought through, and dropped.**

- Never counting a 401 or 404 against a row. `BlameTest` demands that a text which alone draws one fails only its row, and with controls of its size that is sound.
- A coin for each step, try or probe. It is exact against any balancer, but by arithmetic needs about 35 requests for a lone bad row.
- Random gaps. With two of three replicas broken, by arithmetic 0.1% to 8% of good rows would still be convicted. A sweep covers every short period for certain.
- Gaps sized by all failures since the row's first. After 40 s of 90% failures, two bad rows had not ended ten simulated minutes later. They are sized by the failures since its last try but one.
- Draining the owner before the last try after any 5xx. With a 40 s tail, each bad row would stall a worker for that long. Only llama.cpp's 500 for a full context does it.

**Tests that changed.** `FailuresTest.aRowFailsAloneAndItsFailureIsNotKept` demanded one request for a refused text, which is the deleted exception. It now bounds those, and is exact for the rest.
The case "ai_error shares its call" in `expressions.calls` keeps its bound of 10 with rows that the model refuses in a finished reply. `ProxyTest.aResumedJobAuditsTheRowsThatItsPassAskedAbout` counts distinct answers exactly, and probes now added 22, so its one failing row has a gateway of its own. G15 has two more.

**Who tried to break it.** An independent tester (a model) found nine regressions in the first version, and one gap: Z60 to Z69, each with its entry. It judged the two changed tests of G15 too weak, and
the cases that it asked for are in `GoodRowsTest`. It found the changed `FailuresTest` and `expressions.calls` as strict on what they test, and looser on cost. It measured that cost: 5 rows with one filtered take
22 requests, from 5, and 20 rows with four filtered no longer fit in `max_model_calls = 30`. It also showed that the nonce defeats only caches of exact texts.

What remains is [Z90](Z90-errors-for-all-long-texts.md).
