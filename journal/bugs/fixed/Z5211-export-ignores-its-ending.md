# Z5211. An export to `x.csv` has tabs, and one to `x.csv.gz` or `x.xlsx` is plain text
Status: fixed
Found by: an independent tester (a model), as a new user
Test: `ExportFormatsTest`

Only `.parquet`, `.jsonl` and `.ndjson` chose a format. Every other name got PostgreSQL's text format, with no error.

**Fix.** `.csv` implies CSV, `.gz` and `.zst` compress, and endings of formats that we do not write are refused. `.json` needs `FORMAT`, since it is also the usual name
for `COPY (SELECT row_to_json(t) ...)`, whose user wants no second object around each line.

`COPY FROM` follows the same names, or a file would no longer load under the name that it was written with. There the implied format has commas only. With the usual detection of
delimiters, an earlier release's file of tabs would have loaded with `\N` as a text. A file of one column has no delimiter to tell by, so the changelog has the step.
