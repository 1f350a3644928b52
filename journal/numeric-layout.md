# How a numeric lies in a block

## The problem

In PostgreSQL the scale belongs to the value and not to the column: `CASE WHEN .. THEN price ELSE 0
END` holds `12.50` and `0`, and the scale of a quotient depends on its operands' digits. A column of
unscaled longs with one scale, as Parquet and Trino have, prints other text than PostgreSQL does.
BigDecimal is right, but allocates for each value.

## What was chosen

Each value is bytes: a two-byte scale, then a long if the digits fit one (ten bytes in all), or else
the digits of a BigInteger. Exchanges, spill files and buffers treat it as any other string.

Kernels decode a batch to two arrays, digits and scales, and stay in that form through a whole
expression. A batch in which anything overflows is computed again with BigDecimal. A sum adds in a
long and carries into a BigDecimal only for the groups that overflow. Keys strip trailing zeros first,
so `1.0` and `1.00` are one group.

## What it costs

A value is encoded after Parquet, decoded by the projection, encoded again for the aggregate and
decoded there. In a profile of TPC-H query 1, where there is little else to do, that was about 30% of
the worker's CPU. Over eight mixed queries it was under 10%.

The alternative is a second layout, plain longs, for columns of type `numeric(p, s)` with p up to 18.
It was not built. Every block builder, codec and comparator would have had two forms for one type, and
it would not have helped the products, whose type has no scale. TPC-H met its target without it.
