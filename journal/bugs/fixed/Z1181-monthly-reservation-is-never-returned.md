# Z1181. Statements hang at a `monthly_model_cost` instead of failing
Status: fixed
Found by: an independent tester (a model), on resource groups
Test: `DailyLimitsTest.aMonthlyReservationIsKeptWithoutWritesAndThenGivenBack`

A job and a query on two coordinators reached their group's limit, and both then ran on with no calls. Each coordinator had reserved too little for a request, and waited for the other's part.

At each renewal, a coordinator forgot the reservations that were not dated today. A month's is dated its first day. So on every other day it was committed again five times a second,
and one that was no longer needed could stay in the catalog, where others waited for it. A reservation is now forgotten only when its day or month is not the present one.
