# Sharing the store

## The problem
Cores and quotas had fair shares, and requests to the store had none. [With 80 workers](night-on-many-machines.md), one user's 300 scans filled MinIO's cores.
A write took 7 s, nobody could log in, and the nightly job could not start.

## The decision
Each node limits what its large statements have in flight, by the store's delay, as LEDBAT does for a network link. Requests take turns in the fair queue that cores and quotas use.
