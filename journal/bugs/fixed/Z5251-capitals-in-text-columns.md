# Z5251. A load ignores a name with capitals in `text_columns`
Status: fixed
Found by: an independent tester (a model)
Test: `FileColumnsTest.optionsMayNameColumnsAsTheHeaderWritesThem`

A file's names are folded to lower case, and the option's were not. A plain read refused `text_columns => 'Flag'`. A load cannot, since today's files may lack the column, so it guessed a type and stored `TRUE` as `true`.

The names in `text_columns` and `optional_columns` are now folded as the files' are.
