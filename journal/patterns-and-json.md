# Patterns and JSON: do less for each byte

Ticket work is mostly text and JSON, and both ran several times slower than PostgreSQL. The figures are the drivers' CPU
time for 500,000 tickets of about 500 bytes, one run each on a busy machine.

| Query | Before | After | Change |
|---|--:|--:|---|
| `~* '(refund\|chargeback\|lawyer)'` | 23.7 s | 0.76 s | a deterministic automaton on the UTF-8 bytes |
| `regexp_replace` of e-mail addresses | 17.0 s | 3.0 s | the same |
| two `->>` lookups | 2.1 s | 0.77 s | stepping over valid JSON, with no parser |
| `@>` | 1.6 s | 0.39 s | the same |
| `jsonb_array_elements_text` | 3.3 s | 1.0 s | the same, and finding the overload once and not for each row |
| `max` of floats over 1,000 rows | 3.7 s | 0.47 s | no boxing, and suffix states |
| `avg` over the same | 0.92 s | 1.0 s | none: its blocks of 256 rows were already a tight loop |

RE2/J follows every state of a pattern for each character. Trino's fork adds an automaton, but cannot replace it: it finds
the first match where PostgreSQL wants the longest, and it reads bytes directly, so a cancel cannot reach it. So it says
whether there is a match, finds matches only where first and longest agree, and gets only texts of ordinary size. It is
built at a pattern's 16th use, since a pattern that varies by row would pay for compiling twice. `AutomatonTest` compares
the two on random patterns.

A float sum over a sliding frame was added up afresh for each row, to round as PostgreSQL does, which made a trailing
average quadratic. Frames of 256 rows or more now combine partial sums, so their last digits can differ.

`read_csv` and `read_json` were profiled and left alone. A quarter of the time goes to decoding UTF-8 and encoding it
again, and the rest is spread thin. The gap needs a reader on bytes that can split one file among workers. [Everyday speed](everyday-speed.md) goes on from here.

## Literals first

`~* '\ylamp\y'` took twenty times as long as `ILIKE`. RE2 knows only ASCII words, so a text with any other letter went to the backtracker, which tried its lookarounds at every position.
`Literals` now finds the fixed texts of which every match holds one, and those with which every match starts. These are CPU seconds for 1.5 million tickets, over a third of which hold "lamp", in the last of three or four runs on a busy machine.

| Pattern | Before | Texts without a literal are skipped, and the backtracker starts only at one | And whole words always go that way |
|---|--:|--:|--:|
| `~* '\ylamp\y'` | 68.3 | 6.3 | 2.6 |
| `~* '\mthe\M'` | 6.8 | 2.3 | |
| `~* '(refund\|chargeback\|lawyer)'` | 3.2 | 1.3 | |

We had expected the automaton to be the quick way for ASCII texts, but the last column shows that it is slow at words' edges too.
`ILIKE` took 3.0 s, and now uses the same search before it folds a text. That leaves out `i` and `k`, which are also the lower cases of İ and the Kelvin sign. `RandomPatternsTest` compares both with PostgreSQL.
