# EXPLAIN and the stored answers

## The problem

`EXPLAIN` priced every input as new. For a job that is run each night that is wrong by the share already paid for, and it gave no warning when a change of
prompt had made all of them new again.

## Options

| Option | Verdict |
|---|---|
| Count each question's stored answers, and subtract | Not built. A count does not say whether they are answers to these rows |
| Remember the hit rate of the statement's last run | Not built. It is wrong exactly when something has changed |
| A look-up message of its own, from coordinator to owners | Not built. It would repeat the making of keys, the routing, and the rules for expiry and sharing |
| **Run the sampled inputs through the call itself, under `model_cache = 'only'`** | Whatever would be a hit is one. Users get the setting too |

The sample is of distinct inputs, since calls are. 4,000 of them tell a share to within about 1.5 points, and better near 0 or 100%.

## What it leaves out

After a join, the table's sample is the wrong population: in an incremental job the rows that `NOT EXISTS` drops are the very ones that are stored. The same
goes for the rows that a LIMIT or a predicate lets through. Those sites are not looked up, and count as new.

Under `only`, a proxy's audit would take every missing answer for an error and drop a sound proxy. So no proxy is used there.
