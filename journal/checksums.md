# Checksums that other engines do not see

Of 200 single flipped bits in one of our Parquet files, 159 gave different rows and no error. The files must stay plain
Parquet and Iceberg, and those of format 1 must still open.

## Parquet

| option | covers | why not |
|---|---|---|
| Parquet's page CRCs | page bodies | Not page headers or the footer, whose bounds decide what is pruned. Trino's writer does not set them |
| zstd's frame checksum | compressed bytes | The same gaps |
| One checksum for the file, in the manifest | everything | A reader takes a few columns of one row group, and would have to read the whole file |
| A side file | everything | Twice the objects, and one more request a file |
| **A CRC-32C for each block of bytes, in an extension field of the footer** | everything | chosen |

Only the last was built. It knows nothing of Parquet's structure, so it is a wrapper around the writer's stream and the
reader's ranges. The writer holds back its last nine bytes, and puts a binary Thrift field before the stop byte. DuckDB,
pyarrow and PyIceberg skip it, which tests check.

Blocks were first 32 kB. A test of lazy reading then saw 262 kB read for one small column, over its limit of 200 kB, since
each range is widened to whole blocks. At 16 kB it passes, and a 128 MB file carries 32 kB of checksums.

A flipped bit in the mark would make a file look like one without checksums. So a table's file says in its *name* that it
has them.

## Iceberg's files

A metadata file has its checksum in its name, which the checksummed catalog holds. A manifest is named before it is
written, and Iceberg records its length, so nothing can be added to it. But Avro repeats a random 16-byte marker after each
block, and any value will do: we put a hash of the other bytes there.

`ChecksumsTest` flips 150 bits in each of the four kinds of file, and each flip is an error that names it.

## Pruning at the ends of a type

`hour(t)` and integer `truncate` wrap around, so Iceberg's projection of `t < 'infinity'` ruled out every partition.
Refusing such rows when they are written would not help filters, or rows already stored. Equality is always safe, since
both sides wrap alike. So a range whose constant may wrap is not used, and `x < c` becomes `x < c OR x = least`, because
all the values that wrap share the least value's partition.
