# Z3005. After `DROP MODEL` and a kill, the model's proxies stay in the store
Status: fixed
Found by: an independent tester (a model), on long-running work
Test: `ProxyTest`

Only the session deleted them, after its commit. The leader's erasure, which outlasts a kill, now does so too before it empties `system.erasures`. No test of the project has the kill.
