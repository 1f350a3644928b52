# Z4240. The data check for spoiled answers leaves them in materialized views
Status: fixed
Found by: an independent tester (a model), on the upgrade from 0.4.0
Test: `RandomAnswersOfViewsTest.onlyARefreshWithTheCacheOffReplacesItsAnswers` checks the remedy. Only the manual changed, so it never failed

A view that 0.4.0 had filled kept `1E-7` after `CLEAR MODEL CACHE` and a refresh, which was all that the page asked for. A view's own answers outlast a clear.

[The page](../../../docs/operate/upgrading.md#checking-your-data) now has such views refreshed under `model_cache = 'off'`, for every release. On a store of 0.4.0, a view of four rows made no call in a refresh after the clear, and four under that setting.

**Cost.** That refresh pays for all the view's rows again.
