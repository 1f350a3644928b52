# Z3196. A catalog's new credentials do not reach an unfinished job
Status: open
Found by: a developer (a model), reviewing the fix of Z3049
Test: `PostgresCatalogTest.aResumedJobUsesItsCatalogsNewPassword`

After `ALTER CATALOG ... SET (password_env = ...)`, a resumed job failed to log in. It keeps its catalog's options, and [Z3049](Z3049-job-uses-a-former-address.md) only compares the address, as a run starts.
That a running write goes on at the former address was only read. No fix was tried.
