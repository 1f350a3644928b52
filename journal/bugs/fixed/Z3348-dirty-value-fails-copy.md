# Z3348. A value that is no number fails a COPY under `ON_ERROR ignore`
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `DirtyRowsTest`

The fix of Z3031 took any run of digits and marks, such as `10.0.0.1`, for a doubt about the column's decimal mark. Now only a well-formed number is one.

`GMT+2` says nothing about how other rows are read, so it costs only its own row again.

No tester has tried this fix.
