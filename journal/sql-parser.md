# Our own parser, not Calcite's

## The problem
The plan was Calcite's parser with a grammar extension. An early spike had shown that `Parser.jj` can be unpacked from
the jar and rebuilt (16 s a build), that hooks can add `::` and `->>`, and that `DISTINCT ON` and
`interval '1 month'` need the file itself patched. The guess was that a handful of such patches would do.

## What was tried
Reading `Parser.jj` of Calcite 1.42.0 (9,569 lines) showed more gaps than that. Forty PostgreSQL statements were then
given to its core parser and to its Babel parser, with the default configuration. They were picked because they looked
unsupported, so they list the gaps and say nothing about the share of real queries that would fail.

| parser | rejected, of 40 |
|---|---|
| Calcite core | 37 |
| Calcite Babel | 37 |
| ours | 0 |

Of the three that Calcite accepted, `select a isnull from t` came back as `a AS isnull`: a wrong answer with no error.
The other two were `2 ^ 3 * 2` and `array(select 1)`. The statements:

```text
select 1 where true
select 1 having true
select from t
select a from t limit 1 + 1
select a from t limit $1
select a from t limit null
select distinct on (a) a, b from t order by a, b
select interval '1 month 2 days'
select '1 day'::interval
select '{a}'::varchar[]
select now() at time zone 'UTC'
select $$it's$$
select j ->> 'a' from t
select j #>> '{a,b}' from t
select j @> '{}' from t
select j ? 'a' from t
select a[1:2] from t
select a && b from t
select 2 ^ 3 * 2
select a isnull from t
select a operator(pg_catalog.~) 'x' from t
select a collate pg_catalog.default from t
select array(select 1)
select 1 as order
select timestamptz '2020-01-01 00:00+02'
select x from generate_series(1, 3) with ordinality g(x, n)
select * from t, lateral jsonb_each(j)
select * from (a join b on true) j
select * from a join b join c on true on true
select sum(a) over (order by b groups 1 preceding) from t
select sum(a) over (partition by (select 1)) from t
with c as materialized (select 1) select * from c
with c as (select 1) insert into t select * from c
insert into t default values
update t set a = u.a from u where t.id = u.id
update t set (a, b) = (1, 2)
delete from t using u where t.id = u.id
merge into t using u on true when matched and u.a > 0 then delete
merge into t using u on true when not matched then do nothing
select /* a /* nested */ comment */ 1
```

The gaps lie in the lexer, the expression rule, type names, `FROM`, `LIMIT`, `WITH` and all four statements that change
data. Patches there would have replaced most of what we would use, and would break with each release of Calcite. By then
the planner no longer used Calcite either ([planner-without-calcite.md](planner-without-calcite.md)).

Trino's parser had already lost in the spike, rejecting `::`, `ILIKE` and `$1`. JSqlParser, and a grammar of our own for
ANTLR, were not tried.

## The choice
Recursive descent, with precedence climbing over PostgreSQL's table. It was estimated at 1,500 lines and came to about
3,000 once formatted, utility statements included. There is no generated code and no build step.

- `((SELECT 1) + 1)` and `((SELECT 1) UNION ...)` start alike. Backtracking would be exponential in the depth, so the
  parentheses are matched once and the token after the inner pair decides. The same pass enforces the nesting limit.
- A syntax error never quotes a string, since that may be a password or a ticket.

## How it was checked
Beside the tests, the written test queries were mutated at random, a few tokens at a time, and 21,524 mutants were run
on both PostgreSQL 16.14 and Lanternfish. 193 differed, none with an internal error. They were of these sorts:

- both fail, with different codes (`BETWEEN(1, 2)` is a syntax error there and an unknown function here);
- we answer 0A000, mostly for a whole row as a value;
- we accept an invalid statement, such as `a IS DISTINCT FROM b IS DISTINCT FROM c` or `row_to_json(2)`;
- we reject a valid oddity: `SELECT 3 in` with a keyword as the label, and `name(x)` as a cast. These remain;
- an order that SQL leaves open, and the type of `max(varchar)`, which was fixed.
