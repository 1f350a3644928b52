# H15. `system.queries` silently returns no rows
Status: fixed
Found by: an independent tester (a model), on stress
Test: `CoordinatorsTest`

A coordinator that did not answer in 3 s, or ran short of memory, counted as having no statements, even the reader's own.

`Coordinators.askEvery` now calls its own node directly, and asks each other member until it answers or is known to be gone. After 10 s it fails with
57P03, and names the member. The lists of statements and sessions, `CANCEL QUERY` and the signals use it. Beside a frozen coordinator they take about
4 s, where they took 3. Jobs' figures, usage and the audit still fall back on what that coordinator last saved.
