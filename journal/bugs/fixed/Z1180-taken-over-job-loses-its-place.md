# Z1180. A job that is taken over loses its place under `max_running`
Status: fixed
Found by: an independent tester (a model), on resource groups
Test: `ResourceGroupsTest.aJobKeepsItsPlaceThroughATakeoverButNotThroughACancel`, `PlacesTest.aPlaceIsKeptForAJobThatMovesToAnotherCoordinator`

Places were counted only from live coordinators' claims, and a job makes none while it moves. So a queued job got the place, and the half-finished one waited until that had ended.

The leader now puts first in line every running job whose saved progress shows that it had a place, whether or not it claims one just then. `RESUME JOB` clears that.
Letting such a job start without asking was rejected, since the group would then pass `max_running`.

**Limit.** A job waits again if its group's limit has been lowered and is full.
