# Everyday SQL: measure first, then the worst gap

The targets were 1.5 times PostgreSQL for patterns and jsonb, 3 times DuckDB for windows, percentiles, distinct counts and text files, and 5 times
PostgreSQL for inserts from Python. `lanternfish bench everyday` was written first. The figures here are single runs on four cores of a busy machine, with
a million tickets; [the benchmarks](earlier-benchmarks.md#everyday-sql) have the ratios.

| Work | Before | After | Change |
|---|--:|--:|---|
| `read_json`, one file of 756 MB | 14.0 s | 1.3 to 2.0 s | ranges; no tree; jsonb normalized straight from the parser; a parser on bytes |
| `read_csv` | 4.5 s | 1.2 to 2.1 s | ranges |
| a median | 629 ms | 102 ms | quickselect, with the sort kept for when memory is refused |
| `sum() OVER (PARTITION BY ...)` | 315 ms | 56 ms | an aggregate joined back to a second scan |
| a moving maximum; a trailing average | 1,350; 1,804 ms | 259; 484 ms | rows are taken out of the aggregate |
| `row_number`; `lag` | 346; 294 ms | 169; 191 ms | a radix sort, in which text with few values is ranked first |
| three distinct counts | 539 ms | 175 to 244 ms | a reading of the table for each, joined. A grouping set for each gave 388 ms, and is kept for inputs that are dear to read |
| `regexp_replace`; `?\|` with `#>>` | 1,889; 550 ms | 1,375; 251 ms | both work on the stored bytes. Trimming the code on strings first had gained little |
| `executemany` of 20,000 rows | 3.4 s | 1.5 to 2.6 s | catalog entries and table schemas are decoded once |

We had expected inserts to be bound by binding. Half of their time was Jackson, decoding the same role, schema and table for each statement.
What is left is spread thin over binding, privileges and the audit record. Remembering a bound statement would remove a fifth of it, and would have
to notice every change of the catalog and of settings; it was not built.

## Where a record starts

A reader that starts in the middle of a CSV file cannot tell a line break from a quoted one.

| Option | Why not, or why |
|---|---|
| Count quotes from the top | Serial, and a stray quote in an unquoted field upsets the count |
| Guess by the number of fields, and check where ranges meet | A wrong guess is found after its rows have gone into a join or a model call |
| One reader that deals lines to the others | Its one thread is the bound |
| **Look back for proof** | After an odd number of quotes that do not follow a delimiter, no quote is open. Nor does one stay open for more than a record's limit |

A file with quotes has such a place every few lines. One with none is read back 48 MB at each cut, which is cheap beside parsing it. In JSON, `}`, a line
break and `{` can follow each other only between two rows. Each range also parses the top of the file, so that all agree on the header, the delimiter and
the order of dates. A range that meets a fault reads the file again from the top, to report the same line as one reader would.

## Sliding frames

Taking a row out is exact for counts and sums. A maximum can let go of any row but the maximum itself, so it is added up again about once in a frame's
length on random data, and for every row on ordered data. A monotonic queue would cure that, but holds the whole frame in memory, which a trailing week
of 2 billion rows forbids. So each function keeps an account of what taking out has saved and cost, and goes back to partial results when it is in debt.
