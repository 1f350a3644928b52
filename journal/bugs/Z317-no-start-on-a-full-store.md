# Z317. No coordinator starts while the store's disk is full
Status: open
Found by: an independent tester (a model), on faults under load
Test: `CatalogsTest.aCoordinatorOpensAStoreThatIsFull`

**How it showed.** With the store's disk full, reads went on until the only coordinator was killed. It then exited at every start with "the store's disk is full", until space was freed
from outside. Nothing is lost. [S8](fixed/S8-full-store-shuts-everyone-out.md) covers only coordinators that stay up.

**Cause.** Each start checks the store's put-if-absent by writing (`RacingCheck`), and joining the cluster writes too. The test shows only the first of these.

**Why it stays open.** Skipping the check is not enough: a coordinator would need a way to start and serve with reads alone, and to make its checks once there is room. No fix was tried.
