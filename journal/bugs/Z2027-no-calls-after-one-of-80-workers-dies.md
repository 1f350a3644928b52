# Z2027. A job makes almost no calls for a minute after one of 80 workers dies
Status: open
Found by: an independent reviewer (a model), on the journal and the tests
Test: none

It was seen in [a night on many machines](../night-on-many-machines.md), and its cause is unknown. Nobody has tried to reproduce it since, because it took 80 workers. So it has no test.

The control plane alone does not show it: with 80 simulated workers, 98% of the quota was used in the 10 s after an owner was killed or lost power.
