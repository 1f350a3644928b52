# What 0.2.0 and 0.3.0 added and fixed

The full lists, which the changelog sums up. Ids name the [bugs' pages](bugs/README.md).

## 0.3.0 (ab2ea7d3)

### Fixed

**The store, backups and files**

- A copied cluster folder ran on the original's store (O2), and a missing `env` made `cluster up` start an empty one (O9). SIGHUP stopped its nodes (O10), and it wrote a wrong password for a restored store (O15).
- A backup could be replaced by another store's (D3), stay damaged (F11), stop at a hole in a log of format 1 (O3), stay full (O7), run out of memory (O12), never catch up with stored answers (O13), or refuse another endpoint (O16).
- A stalled `restore` (O1), or a coordinator left running (Z40), could destroy a restored store. `restore` now reads copies between S3 and a directory, copies made in several passes (O8) and read-only ones (O14).
- `reset-admin-password` could take a cluster down (O5, O6). `init` failed beside `lost+found` (O17), and a node of format 1 waited on an upgraded store (O18). With no locale, letters beyond ASCII were lost (R9). `verify` missed one kind of flipped bit (Z44).
- A replaced file was read at its old length or through its old footer (J10, R11). `COPY TO` replaced links and pipes (B5), and wrote numerics to Parquet as text (K5).
- Wrong guesses of a CSV's delimiter (B2, B8, U10), of types (U8) and of the order of a date (U9). `read_csv` dropped rows of NULLs (K16), and refused CR CR LF (U16).
- Files in archives and patterns were passed over (U11), and a pattern could read a Delta table's deleted rows (U12). Workbook cells were misread (U7), and a large workbook or JSON row could end a coordinator (U1).
- Other engines' Iceberg tables and Parquet files gave wrong values or internal errors (D9 to D12, Z23, U14, U15). Colliding partition names gave XX000 (T10).
- A store that was put back to an older copy could replace the newer backup (Z83).
- With `null => 'NULL'`, `read_csv` dropped a row of NULLs (Z88).
- `backup` leaves other programs' files in its place alone (Z162). A coordinator that was paused through a restore in place no longer damages the store (Z181).
- `read_csv` keeps a final `;`, `|` or tab in the texts of a one-column file (Z165). A small file's new owner, mode or hard link no longer fails `COPY` (Z84, in part).
- Rows from before 1970 are partitioned as Iceberg specifies, so PyIceberg's filters find them (Z163).
- A keeper that outlived a restore in place cannot take over the new cluster (Z402). A restored job keeps its dropped staging table's standing (Z325) and the samples of the rows that it scanned (Z328, in part), and a restored store can erase all that it holds (Z326, Z329).
- `read_iceberg` no longer reads a renamed table as its successor (Z408, Z474). `read_parquet` reads a file whose lists are all empty beside others (Z344), and gives 42701 for names that differ only in case (Z345, Z454).

**Tables and stored answers**

- No commit names a file that is missing: after an empty reply from S3 (S1), or beside `VACUUM ... RETAIN` (T2, T8).
- `VACUUM ... RETAIN` erases the right table's past (D7), leaves what cursors, frozen coordinators and jobs still read (D5), and leaves other tables' `AS OF` working (D6).
- `VACUUM ... RETAIN` erases staged rows and manifests' values too (D4), and is no longer held back by unrelated jobs (T4, F5).
- Two upserts of one key no longer both insert it (F2, T5, Z76).
- `FOR SYSTEM_TIME AS OF` a past time always gives the same rows (T3), and never another table's (D2).
- A filter finds rows from before 1970 in a table partitioned by time (X4).
- A commit that runs out of memory after it was stored no longer reports that it failed (R12). A 409 from S3 is retried (S6). A failed `CREATE TABLE AS` frees its space at once (F16).
- Names and partition values that Iceberg cannot hold give a clear error (F15, Z3, Z43).
- `model_cache = 'only'` never gives NULL for a stored answer (E4). Answers that `'off'` replaced stay replaced (E2, E5, C25, C26, Z2).
- A call keeps one outcome in a statement when shards move or a worker is lost (P4), when the cache is cleared (Z145), when its answer expires (G22), and when other sessions store answers (M2, Z100).
- A fallback gateway and a change of gateway buy no stored answer again (N3, Y3).
- A proxy is calibrated for each time zone (C11). A materialized view can be reset (C8), and a dropped one's answers are erased (F10). An interrupted erasure is finished (K18).
- A worker never copies one store's answers into another (N5), and one that cannot reach the store no longer stops a job (J5).
- A lost coordinator's unsettled commit cannot appear once that coordinator is dropped (K28, in part).
- `VACUUM ... RETAIN` erases the files of tables that jobs never committed (Z182), and `CLEAR MODEL CACHE` the answers bought in a transaction that never committed (Z6).
- A refresh follows an external table's structs (Z167), and pays nothing more for being another user's (F8).
- A stalled commit no longer counts `AS OF` a time at which readers had not seen it (Z401). After 08007, every coordinator that the writer can reach settles the outcome before its next read (K28, in part).
- `VACUUM ... RETAIN` erases a view's old lists of pieces (Z327), erases manifests' values beside a large load or a new column (Z330), and warns if it could not read what to erase (Z332, in part).
- Stored answers are not bought again by a worker with a full disk (Z310), beside an unreadable file (Z451), on the return from a fallback (Z313), or by a view and a job at once (Z453).
- Replaced answers no longer come back from a returning worker (Z311) or a lost one's replicas (Z452). A call keeps its failure when its shard moves (Z450, Z586), and a job keeps its answers through a restart while another session asks afresh (Z315, in part).

**Jobs and budgets**

- Budgets and daily limits hold through a lost coordinator, and no statement waits for ever at one. (K11, P1, C4, G21)
- Hundreds of running jobs no longer end the coordinator. (H1)
- A restored job that reads the catalogs or the audit can be resumed. (Z42)
- A statement whose every call fails does not commit after losing a worker. (Z8)
- A job whose every call failed does not commit after a takeover, and its receipt has the right rows. (K14, P2)
- Statements that run again after a conflict keep their own samples, budget, timeout and record. (Z4, F6)
- `RESUME JOB` leaves a schedule's budgets and policy alone. (Z7)
- `search_path` follows PostgreSQL. (R3)
- A job no longer says that it waits after the store is back, is recorded as cancelled after its commit, holds its table after a cancel, or is taken over because the store is slow. (F18, F19, J8, J6)
- No schedule can stop the others. Ticks are right at a change of clocks, after a clock was ahead, and for `SUN-THU`. (H8, F12, J9, P6, T9)
- Refreshes and jobs no longer reuse pieces that hold stale answers or a dropped column's values, or that were made with another `pack_rows`. (J2, M11, Z1, Z41, C17d)
- A materialized view under a LIMIT has neither too few nor too many rows. (J3, J4)
- A refresh that fails deletes its staged rows. (F17)
- A job's progress weighs its stages by their calls. (K23)
- A failed query string commits nothing. (K1, Z5)
- Jobs, schedules and reruns keep each name in the schema where it was first found, also after `REASSIGN OWNED`. (F1, A1, R1, R2)
- A job that loses a race no longer sees half of another transaction, loops on a view's altered sources, or fails on `AS OF`. (J1, T1, J7)
- Reruns, jobs and scheduled runs take `now()` after their snapshot. (F3)
- `RESUME JOB` gives a scheduled run that never started a fresh snapshot. (T7)
- A user who was just locked out cannot submit a job. (A6)
- A job that sorts by a text is no longer cancelled by itself (J11), and a materialized view no longer hangs while it copies stored answers (C19).
- A job that loses a race neither deletes nor overwrites rows that were added with their source rows (Z137, Z138), and a new column of its target captures no name (Z122).
- A `REFRESH` job that meets another refresh goes on (Z134). A job whose rewrite takes over 15 minutes commits on a busy table (Z183).
- A restore invents no conflict for a job (Z166), and a job reads the same version `AS OF` a time in every run (Z161, Z180).
- A job's cancel holds through a fault of the store (Z130, Z133), and a refused `RESUME JOB` changes nothing (Z136).
- What a lost or cut-off worker held counts against budgets and daily limits, and starves nobody (Z131, Z132, Z135, Z139). Budgets allow for a model that reasons evenly beyond its cap (G11, in part).
- A job's progress no longer goes back at a takeover (P10), and a run whose coordinator was killed is in `system.query_history` (V5).
- A job whose `LIMIT` stops calls no longer waits for its own memory (Z140), and none fills a small disk (H16).
- A job of the earlier release keeps its `AS OF` version though its model is missing (Z400), and gets past a race though its staging table was dropped in the day before the upgrade (Z331).
- After a lost race, a job no longer runs a guarded subquery, fails on an outer-joined `DISTINCT ON`, or skips a row whose answers are unnested (Z360 to Z362). `ADD COLUMN ... DEFAULT` no longer fails a job that deletes (Z404, Z434).
- After a lost race, a job with answers in a `UNION ALL` or before `IN (subquery)` no longer skips a row whose source is unchanged, or pays for the next load (Z575). If `WAIT FOR JOB` said that such a job left rows alone, submit it again.
- After two workers were lost at once, a job could commit NULL or 0 for a correlated subquery beside a model predicate (Z382). A job whose plan runs one call twice now waits for every worker's uploads before it ends a stage. A replayed write asks about the rows that its `LIMIT` chose (Z312).
- A job that is cut from its gateway's owner says why it waits (Z274), and its progress does not go back while the store is full or at a takeover (Z316; Z510, in part). A clock that is behind for a moment no longer runs a schedule (Z314).
- Daily limits allow for a model that reasons beyond its cap (G11, in part).

**Model calls**

- An outage, spent credit or a bad key gave NULLs, which a job committed (C2, C22, G15).
- Good rows failed behind a broken replica (G1, G18), a full context (G3), a limiter (G8), an empty reply (G9), a slow reader (C9) or a learned output cap (G4, G5, G10, C10).
- One row or reply could stop a statement for ever (K7, C3, C14, C15, C21, C23), and so could a budget that ended among stragglers (C20) or a request that a starved worker lost (Z92).
- A row with a huge text could get its neighbour's answer (G20). Parts of answers were dropped as thoughts (C6) or by `anyOf` (C7), and the check of packs missed wrong fields (G16).
- A changed `token_counting` binds running statements (G13). An idle worker keeps a gateway's last good key (Z45).
- A short spell of errors for all long texts no longer makes those rows NULL (Z90, in part), nor can samples commit a whole night of NULLs (Z91).
- All uses of a call give a row one label, so a correlated subquery on it loses no row (Z141, Z142, Z144).
- The quota holds when a gateway moves (G12), over dense texts (G14), through timeouts (C12) and beside a frozen worker (P7, in part).
- Long arguments and texts no longer end workers or their links (C1, C16). Failed rows are counted once (K22, in part). A view and a query share an open request (K24), and a failed row beyond a `LIMIT` fails no `EXISTS` (M10).
- One model's 429s no longer starve its gateway's others (S7). A job leaves a dead fallback (C18), and other waits end or give their reason (C5, C24, S5, P11).
- A job that outlasts an outage of all long texts no longer commits their NULLs (Z90, in part).
- The quota holds through a stall behind `HTTPS_PROXY` at gateways that heed `Expect` (S12, in part), and through one freeze under limits of 2 to 9 (K27, in part). A worker that is killed while frozen gives up its `max_in_flight` slots (Z391).
- Calls keep their rate at a gateway that refuses up to 80% of requests (Z192, in part). Embeddings fill their requests under a very low limit (Z302). The error for a model that was dropped and created again says so (Z390).
- A `LIMIT` stops calls in `LATERAL (... LIMIT c.n)` over few values, and with a computed count `WITH TIES` (K9, in part), and a replay over groups keeps its allowance (K10, in part).

**SQL and clients**

- Lists that are collected beside a list of labels stay in step with it (M1, Z117), and so do labels and `descriptions` from two subqueries on one table (Z534, in part).
- `ai_extract` and `ai_generate` no longer drop listed properties, skip bounds or accept a long integer that is near a choice (Z530 to Z532).
- `agreement` holds where many texts differ only in numbers (Z523). On tables of up to 200,000 such rows, labels may have been about a point short of it.
- Each `random()`, `gen_random_uuid()` and sample that is written is drawn once for each row, under grouping sets, DISTINCT, subqueries, functions and named windows too (M3, M4, M5, Q4).
- A join no longer splits a partition that holds 1.0 and 1.00 (M9), and grouping sets keep a sorted subquery's order (Q7).
- A quoted function reads `'today'` when it is called (Q5). A lookbehind or word edge takes an emoji for one character (Q6).
- The definition shown of a view or function keeps its meaning when it is saved again, after renames or under another search path (Z21).
- Small differences from PostgreSQL: overloads of users' functions, signed JSON indexes, percentile fractions, `RANGE` frames, `to_regclass`, `pg_depend`, `set_config` with NULL (Q10; parts of K25, Z24).
- A cursor's or driver's row limit stops model calls through sorts, groups, windows and subqueries, unless the query has a LIMIT of its own. Such a query now makes its calls in one task, a fetch at a time: for a bulk read, set no fetch size (most of G2).
- A row that a model predicate rejects no longer fails the select list or a write (part of K21).
- Long chains of WITH steps plan at once, and timeouts and cancels stop the planner (most of Q1 and H6). `interval '7' second(1)` works (Y2).
- A view that writes `table.column` follows its tables through renames (Z110). If two such tables swapped names, refresh the materialized views over them.
- With pgjdbc's `autosave=always`, an error undid the statement before it (B1). Pooled connections rounded numbers to a column's old scale (B3), and binary COPY stored garbage (B6, Z20).
- `NOT IN` gave no rows because of a NULL that its subquery did not return (X1). A new column failed an open `INSERT` (D8).
- A write could fail after its commit (R8, R10). asyncpg's `fetchval` is run again after a conflict (B4), and its cursors read as of their opening (R4). A failed COPY shifted later results (Z22).
- No cancel is dropped because it follows its statement closely (K12, P5), the store is silent (K13) or the client left a long pipeline (H17). A failed transaction's cursors stop calling (G7).
- The console no longer repeats a write or hides that it may have committed (V1, V2, V4, V7, V8). It shows the present details of the run that was picked, and cancels that run alone (V6, V9, V10).
- Parallel loaders, statement caches, open transactions and unread results no longer end a coordinator (H4, K2, H12). Slow planning, a large statement or idle cursors no longer hold up other sessions (H7, K4, K3).
- Many scans, long values, growing groups, wide Parquet files and many best matches no longer end workers or stay queued (H2, H3, H13, X2, X3, X5, Z210, M14, Q9).
- A `LIMIT` or a fetch stops calls through a larger `LIMIT`, groups by an expression, `EXCEPT`, `INTERSECT`, `ROLLUP` and full joins (G2; K9 and M8 in part). Rows and groups that plain filters drop are not asked about (M7, F9).
- Nested functions, many grouped subqueries and thousands of conditions are planned quickly, and a cancel stops all planning (Q1, M12, H11, H6).
- A cast or a division raises no error for a row that a join, a subquery or `EXCEPT` drops (Q8; F14 and K21 in part).
- A function's argument is one sample (Z126). A constant that equals a `ROLLUP` key keeps its value, and so does a default through `ALTER ... TYPE` (Z143).
- `COPY` takes a message of any size (B7). A connection that has only prepared a statement is not ended as idle (R5). From Linux 6.15, a client that stops reading and vanishes is noticed in 30 s (K20).
- A nearest-vector `LEFT JOIN` keeps the default of `coalesce(v, ...)` (Z340). A view's whole row has the table's present columns (Z342). An array of one non-ASCII space is not empty (Z343). Most writes through a volatile `max(id) + 1` are refused, where they stored duplicates (Z471, and Z341 in part).
- `DISTINCT ON` a subquery matches its key in `ORDER BY` (Z380). Some templates of `to_char`, clocks without colons and NULLs in JSON paths follow PostgreSQL (Z381).
- Most of these no longer try every pair: a correlated key that holds a subquery (Z202, in part), and `> ANY`, `> ALL`, `NOT IN` or a coarse join key over answers (M13, in part). A correlated `LIMIT n` stops an endless `UNION ALL` recursion (Q3, in part).
- A cancel ends a `SAVEPOINT` or `COMMIT` that is sending rows to a silent store (Z413). `CANCEL QUERY` succeeds beside a frozen coordinator (Z403).

**Users, views and nodes**

- A link that was short of native memory dropped rows, and the statement succeeded (E3). A query no longer hangs after a cut between two workers (S4).
- Scratch files have checksums, so a bad disk cannot change rows or prompts (E1). Work moves off a worker whose disk is faulty or full (P12).
- A worker on a replica of the store lost acknowledged writes (K15).
- `DROP OWNED` and `CASCADE` took what another session had just moved away (R6), and definitions that exclude each other both committed (R7).
- Every change that took effect has exactly one audit record, after a kill, a stop, an outage or a flood (K19, A9, F7, A7). Records name what a cascade dropped (A17).
- A late or lost report let NULLs pass `max_model_failure_rate` with no notice (Y4).
- Views of files and of system tables gave other columns' values when columns moved (U4, O11).
- `system.queries` and `system.sessions` silently left out a busy coordinator (H15).
- Ways round privileges are closed: overloads (A5), LDAP users' own passwords (A2), errors that quoted hidden rows (A3), others' views of the system tables (A4), a table's past (A11), `users_may_share` (A12), a view's change of owner (A13), a demoted administrator's cursor (A16), a renamed table (A20), and estimates of hidden rows (part of K8).
- A coordinator that had lost the store ignored `REVOKE` and `NOLOGIN` (S2).
- The login throttle covers LDAP and costly verifiers (A14, A19), and a granted role outlasts its LDAP group (A18). Connections that never log in cannot exhaust a node (A8).
- Logins and reads go on while the store is full (S8). A worker with a withdrawn secret no longer fails jobs (S9).
- A node that loses a network thread, or outlives the keeper's ledgers, exits (U2, S11). A stranger at the last keeper's address stops no coordinator (S10). Two short freezes no longer drop temporary tables (Y5).
- The count of calls no longer tells a view's reader what its hidden rows hold (K8). A user who is dropped and made again inherits nothing (A15).
- The console shows a long write's count (V11), and no longer takes a store outage for a write's error (Z160). A shown definition keeps its meaning after a function is renamed (Z115).
- Logins that LDAP cannot check, and statements refused with 25P02, are audited (Z164, Z221). An LDAP group counts by all its `cn` values.
- The audit record of an acknowledged statement that paid for calls survives a crash (Z405).

## 0.2.0 (b6bea6cd)

### Added

**Model calls**

- `token_counting`, estimates corrected from reported usage, learned output caps, and fair turns by tokens.
- Under `max_in_flight`, a straggler is given up and sent again. Statements hedge requests that they share or inherit.
- `fallback_gateway` takes over while a gateway is down, and `share_answers = 'user'` keeps each user's answers apart.
- `ai_generate` gives typed columns from one call. `ai_redact`, `ai_score`, and `ai_extract(text, schema => ...)`.
- `instructions =>`, `examples =>` and `max_tokens =>` on chat functions, `descriptions =>` on `ai_classify`, and `on_overflow => 'split'` on `ai_summarize`.
- `model_cache = 'only'` makes no call, and `EXPLAIN` says how many answers are stored.
- Packing checks itself against single answers, shrinks its packs when they differ, and says so in a notice.
- Model options `reuse_answers`, `share_answers`, `temperature = 'unset'`, `parameters`, `cached_input_price`, `structured_output`, `system_message` and `fallback_gateway`.
- Gateway options `token_counting`, `min_round_trip`, `headers_env`, `api_key_file` and `ca_file`.
- The fake model has token limits under each rule, answers and vectors of real sizes, latency by length, and a round trip.
- `agreement =>` and `label_agreement =>` let a [learned proxy](../docs/guide/proxy.md) choose labels, with a stated promise. `ai_source` says who answered.
- A notice names `model_sub_batch` when a `LIMIT`'s bound on calls is what slows a query.
- `lanternfish bench night`, `shapes` and `proxy`. The fake model gives labels from a file, or ones that can be learned.

**Jobs**

- `SUBMIT JOB name SCHEDULE 'cron' AS ...`, and `system.schedules`.
- `CREATE`, `REFRESH`, `ALTER` and `DROP MATERIALIZED VIEW`. A refresh pays only for new texts, and for a scan with small joins reads only changed files.
- `system.provenance` shows the models and prompts behind each commit.
- `max_model_failure_rate` fails a statement in which too many answers became NULL.
- Jobs record their progress in pieces, whatever their plan. Losing a worker, the coordinator or every node costs only the open pieces, and samples above temperature 0 survive in joins and aggregates.
- `system.jobs` has `waiting_for`, `active_seconds` and `seconds_left`.
- Memory is reserved for jobs, small statements and administrators.

**SQL and files**

- `CREATE FUNCTION` for one SQL expression or query, with `GRANT EXECUTE`.
- `RETURNING`, `CREATE TABLE ... LIKE`, `WHEN NOT MATCHED BY SOURCE` and `TABLESAMPLE ... REPEATABLE`.
- Recursive queries run to any depth, with joins, subqueries and model calls. `UNION` drops duplicates in each round.
- `random()` and models above temperature 0 may be used in a `WITH` query that is read twice, in the outer rows of any subquery, and in the condition of a change.
- `small_table_rows`: with `0`, a trial on a small table is spread over the workers as a large one is.
- A `LIMIT` stops model calls in subqueries under `OR`, beside `NOT IN` or a count, and in lateral subqueries with their own `LIMIT` or groups. Where it cannot, `EXPLAIN` says why.
- pgvector's `<=>`, `<->` and `<#>`. Similarity joins in any spelling run as one blocked, exact multiplication; see [matching](../docs/guide/matching.md).
- `ANALYZE`, `RESET ROLE`, cursors `WITH HOLD`, `parse_ident`, and the catalogs that ADBC, Npgsql, Metabase, Grafana, Hibernate, jOOQ and pgcli read.
- Structs, maps and nested lists in Parquet and Iceberg are read as `jsonb`. Parquet files may differ in their numbers' types.
- `read_csv`, `read_json` and COPY read gzip, zstd, bzip2, xz, zip and Excel workbooks, and name other formats. New options: `escape`, `decimal`, `footer`, `sheet`, `quote => ''`, and COPY's `ON_ERROR ignore` and `REJECT_LIMIT`. Headers may repeat a name, and later files may add a column.
- `COPY ... TO` with `FORMAT parquet`. `convert_from` and `convert_to` in any encoding.
- `avg` of `real[]` and `double precision[]` vectors.

**Transactions and users**

- `system.audit`, `system.query_history` with `query_tag`, and `system.sessions`.
- A column's permitted models; `REASSIGN OWNED`, `DROP OWNED`, `ALTER DEFAULT PRIVILEGES`, `ALTER SYSTEM SET users_may_share`.
- LDAP logins with groups as roles, throttling of wrong passwords, and `lanternfish reset-admin-password`.
- The console has real sessions, works behind a load balancer, confirms cancels, and keeps its port with `cluster up`.

**The store and the cluster**

- `lanternfish init`, `backup`, `restore` and `verify`.
- The certificate, a gateway's `ca_file` and the cluster's secret (`LANTERNFISH_SECRET_FILE`) [change without a restart](../docs/operate/rotation.md). A plain `http://` gateway off loopback gets a notice.
- [Metrics](../docs/operate/monitoring.md) for jobs, quotas, spend, reply statuses, the store and expiry, with alert rules. `system.job_time` says where a job's time went.
- A systemd unit, a Dockerfile and a Kubernetes manifest. A release needs neither `HOME` nor a compiler, and a checkout needs no Maven.
- `FOR SYSTEM_TIME AS OF`, within 24 hours, and `VACUUM t RETAIN '0 hours'`.
- Checksums in every table file and catalog file, verified on reading.
- S3 credentials from a role (web identity, container, or EC2 with `AWS_EC2_METADATA_DISABLED=false`), renewed.
- The catalog log is pruned, with the old password verifiers and job texts in it.
- With an S3 store, nodes cache table data on their disks: up to 8 GB, or `node --data-disk` (`LANTERNFISH_DATA_DISK`).
- `node --answer-disk` (or `LANTERNFISH_ANSWER_DISK`) sets how much disk a worker gives to stored answers.
- A gateway gets more owners when its texts, answers or open requests call for them, and an owner with a backlog borrows the permits of idle ones.
- `lanternfish bench embeddings`.

### Fixed

**Model calls**

- A partial outage, a 503 limiter, a lost connection, a token limit that is too low, another statement's failure or one worker's stale key no longer fails a row or a job.
- Spent credit fails the statement, whatever its status or wording. One text that always gets a 400 or 403 costs that row alone, in a replay too.
- A billed failure is bought once in a statement or a job's run.
- An endless 429 is reported as an outage, and a long `Retry-After` ends once the gateway takes requests again.
- A job whose gateway is dropped fails, where it hung.
- Midnight renews a running job's daily limit, and a statement no longer gets 53400 while money is left. Answers that a sharer receives are billed to it.
- A gateway's limit on the inputs of an embedding request is learned, whatever its wording.
- Stragglers are hedged by the spread of latencies, so steady slow answers no longer wait three times their median.
- Raising the output cap or changing the URL no longer buys a job again.
- Thoughts, fenced JSON, bare labels, content parts, unfamiliar finish reasons and errors inside a 200 are read rightly. Reasoning tokens and odd forms of usage are billed.
- Reasoning models get room to think, and a refused schema or base64 is worked around.
- Embeddings from another model or of another size are refused, and a missing index 0 is accepted.
- A cancel no longer drops the HTTP/2 connection under other statements. PINGs and resets stay within the limits of Jetty, Netty and nginx.
- No connection storms; a name's addresses all get traffic; huge replies cannot end a worker.
- `ai_agg` ignored `ORDER BY`, kept only 64 requests open, and failed on a group that did not fit in memory.
- A model predicate under `LIMIT` spent all its slack, so its waste grew with the cluster.
- Slow answers, long rows and two models in one `CASE` left the quota idle.

**Jobs**

- A job that meets a concurrent UPDATE or OPTIMIZE of its target redoes what that touched and commits, where it failed after paying for all its calls.
- A store that is down, slow or full makes a job wait, and its calls go on for the rows that it has read ahead.
- A lost worker no longer stops a job's calls while its stored answers are loaded.
- A job merges the small files that its pieces leave.
- `statement_timeout` and a cancel stop a statement that waits for the store at its start, and `system.jobs` can be read meanwhile.
- A coordinator that is cut off fails the statements that had just begun, where they waited for the cut to heal.
- A file that ends too soon is reported as damaged (XX001), where it was an I/O error that a job tried again and again.
- A budget could be passed when `CANCEL JOB` and `RESUME JOB` met on two coordinators.
- Progress counts calls, never goes back, and leaves out pauses.
- One large split feeds every worker, and a statement that calls models takes only the workers that its quota keeps busy.

**SQL and files**

- A `WITH` query, a subquery's outer rows or a change's condition ran twice, and the runs could disagree: rows were lost, and a `DELETE` could empty its table. A change's count is now the rows that it changed.
- The order of an array, a `VALUES` list or a sorted subquery was lost at a model call, in `json_agg` and in windows.
- `CASE`, `COALESCE` and `WHERE` did not protect a subquery from errors. Some nested subqueries gave an internal error.
- Errors and `EXPLAIN ANALYZE` showed rows that a view hides.
- One query could cost twelve times as many calls at `LIMIT 51` as at `LIMIT 50`.
- `NOT IN` on several columns, a join of `real` to an integer, and subqueries over long arrays took quadratic time or timed out.
- `EXPLAIN` was far too high for a job that skips the rows already done.
- A filter on the spelling of a number passed below `EXCEPT` and `GROUP BY`, and `INTERSECT` could give the right side's spelling.
- Joins on `OR` and on `= ANY` of an array column, and a correlated `NOT IN`, took quadratic time.
- `> ALL`, `< ANY`, `NOT EXISTS` with an inequality, and `= ANY (ARRAY(...))` took quadratic time.
- A `UNION ALL` of single rows came in any order.
- No function, parameter or wide table ends a node: the statement fails alone with 53200. Every function stops when its statement is cancelled.
- Long IN lists, large parameters and CASE with hundreds of model calls run, and no longer break the links between nodes. `= ANY($1)` is as fast as IN.
- A sliding window's sum or average of floats is no longer quadratic.
- Character sets follow PostgreSQL's names (SJIS, BIG5, UHC). Spark's legacy dates, JavaScript's offsets and Jira's dates are read rightly. A binary COPY needs no trailer.
- `DISTINCT ON` with a set-returning function, one expression as two grouping keys, a renamed table's whole row, `MSK`, `GMT-0500`, powers of numbers near 1 and `"char"` now agree with PostgreSQL.
- Regular expressions are 5 to 30 times faster on tickets, and jsonb lookups 3 to 4 times.  Windows, percentiles, distinct counts and the readers of one large CSV or JSON file are several times faster.
- Parquet in `LZ4_RAW` and Iceberg deletion vectors are read, and so is a column that was added and then made a partition field.
- `executemany` of inserts is several times faster.

**Transactions and users**

- No commit erases rows that it did not see, and overlapping upserts make no duplicate keys. Outside `BEGIN`, a conflict runs again by itself.
- A trickle of inserts no longer starves a large commit or blocks its coordinator.
- Revoked privileges and dropped users bind in open transactions, cursors and jobs. A reused user name inherits nothing.
- A paused coordinator's session cannot mistake a permanent table for its temporary one.
- A prepared statement whose columns changed names gives 0A000.
- A vanished client's statement ends within 30 s. A late cancel spares the next statement.
- Signing out of the console leaves nothing; double clicks act once; Stop reports what really happened.

**The store and the cluster**

- A missing or falsely denied log entry no longer hides acknowledged writes. A damaged checkpoint falls back on an older one. A very long comment no longer stops the cluster from starting.
- Collection never deletes another engine's files, and neither a forgotten job nor a damaged table stops it for other tables. A damaged table no longer breaks `\d` or `information_schema`.
- Filters near the ends of a type no longer lose rows in tables partitioned by `hour` or integer `truncate`.
- A re-created Iceberg table is not read with the dropped one's rows or schema.
- A clock stepped back no longer fails a write. A lost reply to a multipart upload is not a failure. Buckets with Object Lock or unsorted listings work.
- Rows scattered over many partitions make about one file for each, not one for each writer, and OPTIMIZE leaves one.
- No paid answer is dropped on its way to the store, and one that was evicted from a worker's disk is read back, not bought again.
- Damage to a file of answers costs only the answers that it hits, and ends no node.
- `DROP MODEL` and `CLEAR MODEL CACHE` also delete the answers of a running job and of a worker that was down. A worker's answers are readable only by its user.
- Calls go on for up to a minute while the store is slow or down. A versioned bucket no longer slows the keeper, and a damaged ledger no longer holds up a start.
- A node whose store is a copy is refused, and changes nothing.
- After a per-minute limit was added to a gateway, a lost owner's share stayed unused for a minute. A lost owner's per-second share comes back 1.4 s sooner.
- Small queries pass large ones in a gateway's queue, however many users run those. A slow request is hedged also after its shard has moved.
- Workers that join take shards from busy owners after 5 s, one at a time, and a restart moves only that worker's shards. Shards stay put while nobody can reach the gateway.
- A frozen owner that woke could put one request over a quota of under 50 a second.
- Links between nodes open with less than half the CPU.

**Other**

- A view that one statement read twice could disagree with itself, as with a sum of floats, and lose rows.
- One user's idle cursors no longer keep other users' large queries waiting.
- A job's budget error named what its earlier runs had left, such as `max_model_calls = 0`, as if it were the setting.
