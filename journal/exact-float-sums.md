# Float sums: exact, so that order cannot show

`HAVING sum(x) >= ALL (SELECT sum(x) ...)` gave no row in 12 of 20 runs. The two sums met their rows in different orders, and
differed in the last bit. [Computing once](compute-once.md) cures this for a sum that is named once, but a user may write it twice.

| Option | Why not, or why |
|---|---|
| Find equal subplans and share them | Misses the same sum over another plan: a view beside its table, or two statements |
| Kahan's compensation | More accurate, and still depends on the order |
| Binned sums, as in ReproBLAS | The same for any order, in about six floats a group, but not exact: a window could not take a row out again |
| A Kulisch accumulator of full width | Exact, at over 500 bytes a group |
| **Two floats, and a narrow Kulisch accumulator for what they would lose** | Exact, at 16 bytes a group in the usual case |

Only the last was built. TwoSum gives each addition's rounding error exactly, and the errors are added to the second float. If that
addition would round too, or the value is not finite, or the sum would overflow, the value goes to a fixed-point accumulator that is
only as wide as its terms. The three parts always add up to the true sum, and the result is that sum rounded once. Which part holds what
depends on the order; the result does not. Only the whole sum can overflow.

Variances add exact squares, which have 106 bits and would not fit two floats, so they use the fixed-point accumulator from the start. With
exact sums, the textbook formula that is known for cancelling is the accurate one.

**A slip caught before it ran.** A merged digit was first split into three unsigned ones. A negative state then grew by two digits with each
merge, and a sliding window merges thousands deep. Digits now split with their sign, and a test bounds the size.

**What it costs.** A partial sum crosses an exchange as 25 bytes, not 8. In a profile of `sum`, `avg` and `stddev` by category, the two sums
took 9% of the worker's samples, against 14% for reading the two columns. Results differ from PostgreSQL's in their last digits, being the nearer ones.

**What it gave besides.** A sliding frame can subtract the row that leaves, with no drift.
