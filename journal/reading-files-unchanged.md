# Reading files without changing them

A tester fed the readers what pandas, Spark, Jira and ServiceNow write, and got six silent wrong answers (PR3 to PR8). Three had one cause:
CSV, JSON and folders' names each had their own rule for guessing a type, and only CSV's had been hardened. The others fell back to text at the first odd value,
and text compares wrongly without a word.

## One rule

`TypeGuess` now takes all three. The majority decides, empty values and marks such as `n/a` do not vote, and `FieldParser` fails on a value that the type would change.
So `day=none` among dates fails where it used to make the column text, and every reader takes `null`, `date_order` and `text_columns`.

Two differences remain. A JSON string is never a number, since JSON could have said so. And all of a folder column's values are known, so two names for one
number (`1.1` and `1.10`) keep it text.

## Padded numbers in folders (Z536)

`month=06` and `state=06` look alike.

| option | fault |
|---|---|
| a number, as before | the state loses its zero |
| text | `month = 6` fails |
| **by the column's name: a part of a date is a number, and the rest is text** | `monat=06` is text, so `monat = 6` fails and `monat = '6'` finds nothing |
| a new SQL type | every function, stored plan and client must learn it |
| text, marked in the binder, which casts it where it meets a number | built first, and deleted (Z920) |

The mark made `month = '6'` true, and then false without a word wherever the mark was lost: in a parameter, an array, `coalesce`, `UNION`, an aggregate or a materialized view.
We had thought that a lost mark would only cause errors. A column of one plain type at least answers alike everywhere, and shows its zero.
Mixed widths do not prove a number: French departments run from `01` to `976`. For `state::int = 6`, files are ruled out by trying the filter on the text and on the number.

## What the manual admitted

| it said | judgement |
|---|---|
| A line equal to the header is skipped | A lost row (Z820). Refused, unless `repeated_header` decides or a byte-order mark starts the line |
| A zero, or half a character, becomes U+FFFD | A silent change: two keys can become one. Refused, unless `lossy` is given |
| Nanoseconds are cut | The same: two events get one time. CSV also rounded where Parquet cut. Refused if the digits are not zero, so pandas' usual timestamps load as before. Under `lossy` both cut |
| A link to a deleted name in its own folder is skipped | Kept. No row stands behind it, and it cannot be a missing mount. Refusing it once broke folders with a stale `latest` (U11) |

Iceberg tables were at first left out, since an external table had no place for `lossy`. External tables and catalogs now take it as an option (Z900).
It does not cover the keys of equality deletes: a cut key would delete its neighbours, which is more than the user accepted.
COPY into a declared timestamp rounds, as PostgreSQL does.

## The same file, saved in 258 ways

One table was saved as CSV, JSON, JSON lines and a workbook, each in dozens of ways. That found Z822, a refused typographer's minus, and errors about grouped thousands that did not name `decimal`.
Three differences remain on purpose. Serial numbers cannot be told from numbers. Numbers that JSON quotes stay text. And a table that starts in a workbook's column B has a first column of NULLs,
since dropping it would break the views that have it.

## Shared abbreviations (PR7)

Of the abbreviations that we know, six have a second meaning in the tz database or in Java's names. Refusing them always would refuse a file that is read where it was written.
So the session's zone decides. A North American session also takes its neighbours' names, since one export there often mixes them. COPY has a declared type and owes
PostgreSQL's rows, so it departs from those only where the session's own zone has that name.

## Arrow's schema (PR6)

It is a FlatBuffer, which `arrow-format` reads without the rest of Arrow. pandas' own note in the footer is JSON and would have needed no library, but pyarrow and polars do not write it.
A view or an Iceberg table that declares such a column `bigint` still gets the integer.
