# Z2038. Quota goes unused, with no cause found
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `none`

[A whole table's](../whole-table.md) main pass and [a night's](../working-night.md) last tenth left quota unused. That takes many machines to see, so no test shows it. It is a matter of speed.

The run of 40 small workers on [Z2027](Z2027-no-calls-after-one-of-80-workers-dies.md)'s page did not show it. Away from its start, its end and two kills, each second used about 98% of the quota or more. Both sightings had a shared S3 store and far higher rates, which that run did not.

On one machine, [a night's start](../spare-cores.md) is short of cores: compilers take over a quarter of them. [The night's end](../a-jobs-end.md) has been traced to owners that stayed behind, and those now catch up. A later whole table's pass was held back by the fake model's lock, and then used 97% of its quota.

On 80 workers, a job that was submitted as 300 large scans began [started 36 s late](../where-the-time-goes.md#what-stands-in-the-way-now), behind busy coordinators.

The long dips after a takeover were [replays that came before new calls](../durable-pieces.md#when-faults-come-faster-than-pieces-end).
