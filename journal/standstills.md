# Why a job stands still

**Problem.** `waiting_for` was set only by code that knew that it waited. A job that redid work, computed after its calls or read from a silent server showed nothing (Z2025, Z2026, Z2753).

**Options.** A call at each such place would miss the next one. A typed phase for every step is the whole cure, but touches all that a job runs, and was not built.

**Choice.** `Standstill` watches the figures that the user sees. Once they have stood for 10 s with no reason and no calls under way, it gives the first of these that holds:

1. The plan reads a PostgreSQL table.
2. The job has not passed the point of its last setback. The text quotes that setback.
3. Its tasks use the processor. The text says how much.
4. They do not. This is said in other words than 3, so that a hang does not pass for work.

The reason is added after the job's clocks have run. So `active_seconds`, `system.job_time` and the alert for a stalled job are as before.

**Still silent.** A job that waits over 10 s for a few slow replies, or for a very low quota.

The unit tests are of the new class, and so were not seen to fail.
