# Cached results

## The problem

An independent tester (a model) had twenty viewers open one unchanged chart. They waited 29 s on three cores, since each ran the same scan.
[The manual](../docs/guide/tables.md#repeated-queries) has what was built.

## What makes two queries the same

| option | why not, or why |
|---|---|
| Look the text up before binding | Saves the binding, but needs a second way to check privileges and to name the tables for the audit. Not built |
| Key on the catalog's version | Any commit would empty the cache, and the audit alone commits all day. Not built |
| Key on the bound plan | Its variables and shared queries are known by identity, so it needs a canonical form that each new node must keep right. Not built |
| Bind each time, and key on the text, parameters, settings, users, snapshots and a stamp of the definitions | Chosen. A hit passes the same checks as a run |

The stamp is the count and the highest version of all catalog entries but those that `DefinitionsStamp` lists as harmless. So a kind of entry that is added later empties the cache
until someone lists it. Tables without grants or policies are left out, since analysts create those all day, and the key has the version of each relation that the query uses.
A transaction whose snapshot has another stamp than the newest catalog gets no cached result.

`RepeatableQuery` lists the nodes that are allowed, and `repeatable-functions.txt` the functions. The binder evaluates some expressions itself, such as `'today'::date` or a `LIMIT`, and
reports each one, since the plan then holds only its value. A text column that is cast to a time may hold `today`, so such a query runs each time.

## Equal queries that arrive together

The first runs as any query does, and its pages are copied as its client reads them. Reading ahead for the others would delay its first row, and make a cursor fail on a row that it never fetched.
So the others depend on that client. They run by themselves once it has taken a second in all, and also if the query fails or outgrows 10 MB, since waiting for each other in turn would be slower than no cache.
If it is cancelled, one of them takes its place.

## What a hit changes

It reads no file, so it does not notice a damaged one, and it needs no worker and no place in a resource group. Its rows are still right. A result that came with a remark, as an approximate one does, is not kept.
Tests and benchmarks repeat queries in order to run them, so `ScratchCluster` starts nodes without the cache, and benchmarks that connect to a running cluster set `result_cache`.

Any deletion of a Parquet file empties every coordinator's cache, through the request that erases the workers' copies.

## Measured

A `GROUP BY` with a `LIKE` over 5 million rows, from psycopg, on a local store with two coordinators and a worker. They shared eight cores with other work, on a machine whose load was above 30.

| | cache off | cache on |
|---|---|---|
| one viewer, median | 317 ms (10 runs) | 10.0 ms (500 hits; p95 16 ms) |
| twenty viewers at once, three tries with no result kept | 4.1, 4.4 and 3.1 s | 0.31, 0.31 and 0.21 s, with one run each |

An uncached `SELECT 1` took 11 ms there. `report_time` put three hits at 7 to 8 ms: 1 for the catalog, 3 in the session and 3 or 4 for the audit.

`ResultCacheTest` compares cached with uncached results through random commits on another coordinator, grants, column grants, policies, roles, settings, indexes and replaced views and functions.
