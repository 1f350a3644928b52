# The promise check on 0.5.0

An independent tester (a model) ran every profile of the two checks that [0.4.0 had](promise-check-on-0.4.0.md), once each, at fad1d405, with new seeds (38400 to 38422) and unchanged rules.
Other work shared the machine, whose load average was 40 to 210 on 32 cores.

| Run | Size | Result |
|---|---|---|
| 23 profiles | 289 faults, 97,199 statements, 2,957,357 requests | 21 had no breach |
| of those, `calls` | 21 faults | A `LIMIT 100` over `row_number()` asked about 172 inputs, where 164 are allowed: [K10](bugs/K10-replay-spends-limit-again.md) |
| and `workers` | 19 faults | The same shape with `LIMIT 700` asked about 1,330, where 764 are allowed: K10 |
| `bench faults` | 334,342 requests | No violation |
| with `--network --minio` | 13 faults | **No verdict.** It gave up on a coordinator that had been isolated until 4 s before, and did not print the error. It now prints it, and waits out 57P03 |
| the same, with only the network's and the store's faults | 11 faults, 98,182 requests | No violation |
| The working night, on a MinIO of four processes and 16 drives | 3 coordinators, 4 workers, 30 analysts. A worker, the leader and a gateway died | All 200,000 rows of the job, and 30,000 of one with a deadline, were right. It had no slow worker |
| Five new rules, of the audit, stored answers and loads | nodes' and the store's faults | No breach, after a first run in which two of the rules were themselves wrong |

The rule that each `only_new` file loads once, which had found Z2300, then went into `bench faults`. There its loads also join a table that is still being written, and its first run found [Z3880](bugs/fixed/Z3880-load-joins-a-new-file-to-older-tables.md).
It later got the fault that found Z3400, a gateway that answers nothing, and the rule that found Z3401, that each paid query has an audit record. Neither was run against the code that had those bugs.

The silent gateway's first run, on HTTP/1.1, reported 2,107 requests in a second under a quota of 2,000. The fake gateway had run out of sockets. Two runs in which it did not had no violation.
With only 5,000 sockets it reported 3,205, while by the kernel's stamps no calendar second had more than 1,975, and the seconds in which it refused most had under 750. So it counts requests that it reads late as a burst, and that fault runs only on HTTP/2.
