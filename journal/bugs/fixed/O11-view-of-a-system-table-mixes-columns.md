# O11. After the upgrade, a view of `SELECT *` from a system table gives other columns' values
Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `SystemViewsTest`

A release added `proxy_answers` in the middle of `system.usage`, and a view that had named its columns then gave tokens as dollars. The view had
recorded the table's columns, but only stored and external tables were held to that record. Built-in tables now are too, as files are in
[U4](U4-view-of-a-file-mixes-columns.md). The system tables' order is unchanged, since views made since rely on it.
