# Y4. A late or lost report from a worker lets any share of NULLs through (also T6)
Status: fixed
Found by: independent testers (models), on small leads and on commits
Test: `LastReportsTest`

Under `model_error_policy = 'null'`, a statement returned or committed more NULLs than `max_model_failure_rate` allows, with no notice. A worker's
counts travel in its reports, and not with its rows. The coordinator waited one second for the last ones, and a lost worker's report had no counts at
all.

Where failures become NULL, the last report of each node that made calls is now part of the result. The statement waits for it. If it is lost, a write
is replayed from the stored answers, and a query that has returned rows gets 40001.

Sending the counts with each stream's end was rejected: a LIMIT reads no end, and calls can be several exchanges away from the coordinator. The cost
of waiting is that a worker which freezes just then holds such a statement up until it is given up, for at most 15 s.

The same loop looked for a cancel before it asked whether the result had ended, and a cancel empties the result. So in theory a cancelled query could
end short, as a success. The two steps are now in the other order. That was found by reading, and has no test, as nothing can be made to run between
them.
