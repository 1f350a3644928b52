# The libraries that read and write files

## Parquet

These are earlier measurements, from a trial before the engine was written: 5 million rows with 500 bytes of text each,
zstd, one core of a shared 2.3 GHz Xeon, in millions of rows a second. Gaps under 20% are noise.

| library | four narrow columns | with the text | writing | needs Hadoop |
|---|---|---|---|---|
| trino-parquet 483 | 19 | 1.28 | 0.22 to 0.26 | no |
| hardwood 1.0.1 | 13 | 1.06 | has no writer | no |
| parquet-hadoop 1.18.2 | 9.6 | 1.11 | 0.22 to 0.25 | yes, 52 MB |
| iceberg-parquet 1.12.0 | 3.8 | 0.70 | not tried | yes |
| DuckDB 2.0.0, for scale | not tried | 1.62 | 0.24 to 0.25 | |

trino-parquet was the fastest in Java, handles field ids, and yields the blocks that our operators use. It loads columns
lazily: text that was never asked for cost 6 MB of reads instead of 815 MB. A filter that kept a scattered 2.5% of rows
saved nothing, so laziness pays only where rows are clustered.

Its writer held 137 MB for each open file at the default row-group size, and a worker may have 1 GB in all. We write
8 MB row groups, which are also the splits. Their offsets go in the manifest, so planning opens no data file. The trial
saw NaN as a float column's maximum, so floats get no bounds and are never pruned.

iceberg-core keeps the table metadata, through our own file access. Row groups are pruned by Iceberg's own evaluator,
given Parquet's statistics as if each were a file. Trino has a second predicate language for that; translating filters
once leaves one place to be wrong, and `PruningTest` checks it against the expression evaluator.

Iceberg's column sizes are compressed bytes, which say little about tokens. The planner's text widths come from the
first thousand rows of the largest file instead.

## CSV

FastCSV was chosen without a race against others: it reports whether a field was quoted, which COPY needs to tell NULL
from an empty string, and on which line a record starts. We assumed that a well-kept parser would not lose data. It can,
in two ways:

- The end of the input closes an open quote, so the rest of a damaged file becomes one value.
- If a record's last field is quoted and holds a lone carriage return, the line feed after it is taken for the second
  half of a CRLF, and **the record vanishes without an error**. A round-trip test on random strings found this in 4.1.0,
  and 4.2.0 does the same.

`GuardedCsv` closes both gaps from outside the parser.

The first version of `read_csv` made a column text as soon as one value was not a number. We then saved one sample file
in 80 ways, as spreadsheets and people do. 16 of them gave a different result with no warning, mostly a numeric column
turned into text by a thousands separator, a total row or a Unicode minus; `max` and `ORDER BY` would then be quietly
wrong. Now the majority decides the type and the odd value fails with its line, which left 7.

We first judged all seven to be the file's own meaning. Two were not. A space after each comma stayed in the text, so
`status = 'open'` matched nothing. Trimming every field would change real data, so the spaces go only if every unquoted
field has one, and a header, a number or a date shows that they are layout. COPY asks instead, since PostgreSQL keeps
them. And a column in which every price has its `$` won the vote as text; formatted numbers now vote as numbers, and
`NULL` or `n/a` does not vote. What still differs does say something else: another column, other names or order, `1.0`
for `1`, or dates as serial numbers, which nothing tells from numbers.

COPY has two duties that collide: give PostgreSQL's rows, and do not misread a file. PostgreSQL reads `01/02/2026` as
January, loads `,,,` as a row, and ignores the order of a header. In each case we fail and name the way to settle it,
which breaks neither duty, though a script that relied on PostgreSQL needs that option.

## Workbooks and zip files

A review asked why we read these by hand. We gave two libraries the cases of `WorkbooksTest` that concern text and memory, and two larger ones, each in a heap of 256 MB.

| case | ours | fastexcel-reader 0.20.2 | POI 5.5.1, streaming |
|---|---|---|---|
| heap held for 50 MB of shared texts; the test allows 20 | 1 MB | 50 MB | 52 MB |
| 500 MB of shared texts | 5 MB | out of memory | out of memory |
| one cell of 400 MB | 54000 | out of memory | out of memory |
| escapes such as `_x0042_` | right | left in the text | right |
| reading aids in an inline text | dropped | joined to the text | joined to the text |
| a formula with no result, read as text | refused | empty | empty |
| jars to add | | 0.6 MB | 16 MB |

A workbook of tickets is mostly shared texts, and no file may end a node, so ours stays. POI lets a caller supply the shared texts and the sheet's handler, but those are most of our code.
Its guard against zip bombs was off, as the trial's texts are repetitive. Number formats were not compared.

`ZipEntries` wraps the JDK's stream. We compared commons-compress 1.28.0's `ZipArchiveInputStream` on an archive of two files:

| damage | silently wrong, ours | commons-compress |
|---|---|---|
| cut off, at each of 200 lengths | 0 | 48 |
| one bit flipped, in each of 1,600 places | 0 | 41 |

It would need our count of entries, and a check of checksums besides. It does read an uncompressed entry whose size follows its data, which we refuse. Its `ZipFile` needs to seek, which
COPY's input and a nested archive cannot.

## Manifests

We first cached manifests as bytes only, since planning 10,000 one-column files took 63 ms. On 80 workers with 300
analysts, decoding them twice a query took 55% of a coordinator's CPU. Parsed file lists are now kept for each snapshot,
up to 100,000 files times columns; a larger table is still planned from its manifests.
