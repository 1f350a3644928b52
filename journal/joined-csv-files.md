# CSV files that were joined

`cat` and appending put a header, and often a byte-order mark, in the middle of a file. The reader looked for both in the parsed fields.
That is too late for a mark, which hides the quote after it from the parser (Z4220). The test for a header also left out two shapes (Z4224, Z4227).

`FileMarks` now stands before the parser. It follows the quotes, takes marks from the start of a record, and tells the record that it had one.
`RecordStarts` passes over marks in the same way, so ranges agree with a reader from the top. `Line.isHeaderAgain` compares any header, and the option is asked first.

| Option | Result |
|---|---|
| Strip quotes when a line is compared with the header | Not tried. A name with a delimiter is already split, and files with no header stay wrong |
| Drop U+FEFF after every line break | Not tried. It changes quoted values, and those that PostgreSQL writes without quotes |
| Drop it outside quotes, if a quote follows or the file starts with a mark | Chosen |

A header in another order is refused (Z4310). Reading on in its order was not tried: a range of the file does not know the headers above it.

These cases cannot be told from data, and stay data:

- A later header with other names, or one in another order if fewer than two names have a letter, as in the `0,1` of pandas.
- A mark before an unquoted value that is no header, in a file that starts with none. PostgreSQL writes the same bytes for a value that starts with U+FEFF.
- A line that equals the header of a single column, with no mark and no option. A list of words may hold `word`, and refusing it would take away a file that is read right.

It costs one more pass over the characters of a CSV file, which was not measured. In a file that starts with a mark, an unquoted first field loses a leading U+FEFF of its own.
