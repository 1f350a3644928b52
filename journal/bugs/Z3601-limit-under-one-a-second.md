# Z3601. A gateway's real limit under one request a second is not found
Status: open
Found by: a developer (a model), on measuring the fix of Z3103
Test: `NoiseOrLimitTest.aLimitUnderOneRequestASecondIsFound`

With a quota of 20 a second, a simulated gateway that takes one request in 3 s refuses 63% of them. One that takes 20 in any minute refuses 93%. It was 80% and 78% before [the trials of noise](../noise-or-limit.md) were changed.

`Backoff` measures what is accepted in single seconds, so one answer reads as a rate of 1. It would have to measure over several requests. That was not tried.
