# The finders' scripts on 0.5.0

All 210 scripts ran once at fad1d405, three at a time, on a machine whose load average was 10 to 200. 1,222 checks held, and 19 failed.

| Checks | Script | Why |
|---|---|---|
| 7 | `known/limit_replay`, `known/sql_cases`, `planning/cases`, `sql/answers`, `overload/busy_store`, `suspects/minio_restart` | Open bugs: K10 twice, K21 twice (once under the id M6), Q3, Z2253 and Z2028 |
| 1 | `known/sql_cases` | K17's third query timed out, and did twice more. K17 is open again |
| 1 | `answers/changed_model` | One more batch went out for a model's former name. Z2458 is open again |
| 1 | `connectors/postgres_limit` | Z2518: 5,037 calls where 5,032 are allowed, through a lost worker. They were about exactly 5,000 rows. The five further repeats were not traced. It held in one run at 594c21bd |
| 4 | `leads/view_answers` | It puts the nodes' clocks two days ahead of the store's, so Z3101's guard lets nothing expire. With that guard disabled in a trial build, all its checks hold. So they do on the unchanged product if the nodes' clocks start 250 hours behind, and take the same steps |
| 1 | `grants/late_audit_put` | It stops early. Z2601's page has the replacement |
| 1 | `clients/autosave` | A control's insert passed its timeout of 3 s. It held in a second run |
| 3 | `access/open_ports`, `access/records`, `operations/earlier_release` | They could not build their tools without a network. With one, they hold |
