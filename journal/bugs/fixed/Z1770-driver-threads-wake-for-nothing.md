# Z1770. Queries that exchange many pages spend their time waking threads
Status: fixed
Found by: a comparison of TPC-H times with ab2ea7d3
Test: `DriverPoolTest.aStatementThatRunsAloneWakesNoBackgroundThread`

**How it showed.** TPC-H q4, q9, q18, q20, q21 and q22 took 1.6 to 2.6 times as long as at ab2ea7d3. At scale 4 on 8 idle cores, in three alternating runs,
q4 went from 376 to 780 ms, q18 from 963 to 2,529 and q21 from 1,134 to 2,608. The geometric mean went from 1.79 to 2.16 times DuckDB's. On 32 cores, q4 at scale 0.5 went from 0.5 to 3.3 s.

**Cause.** A profile puts the time in `DriverPool`'s lock. A page wakes every driver that waits at its exchange, and each of those unparks a thread under the lock.
A turn that leaves drivers waiting also wakes a thread of both crews, whether or not that crew has work. The test covers this second part.

**Fix.** A page wakes one reader, a statement that runs alone wakes only its own crew, and threads are unparked outside the lock. At scale 2 on 8 busy cores, q4 went from 3.4 times DuckDB's time to 2.0, q18 from 4.5 to 3.3 and q21 from 3.2 to 2.4. Without the first part, q4 got to 2.7.
