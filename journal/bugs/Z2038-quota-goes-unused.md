# Z2038. Quota goes unused, with no cause found
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `none`

[A whole table's](../whole-table.md) main pass and [a night's](../working-night.md) last tenth left quota unused. That takes many machines to see, so no test shows it. It is a matter of speed, and was not looked into.
