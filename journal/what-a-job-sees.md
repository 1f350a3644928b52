# What a job sees, and whether it may go on

**Problem.** A job looked its present holder up in the newest catalog, and compared them with the owners and grants of its snapshot.
After `REASSIGN OWNED` or `DROP USER` the two disagree. Testers found five results: a deletion of every row (Z630), a temporary table that could never be read again (Z548),
and jobs that failed though nobody had lost a privilege (Z545, Z546, Z549).

**Choice.** Two questions, each answered in one catalog.

| question | who | where | effect |
|---|---|---|---|
| What does it see? (`Viewer`) | who held the job in its snapshot; in a refresh, the view's owner there | the snapshot | `current_user`, the catalogs, `AS OF`, which views are trusted, which overload is called |
| May it go on? (`RequiredPrivilege`) | its present holder | the newest catalog | stops it, and never changes a row |

Nothing new is stored. A job that was handed on already recorded its author, and a scheduled run's snapshot has the schedule with its user of that time.

Where the two meet:

- Seeing as an administrator is itself a required privilege, for every built-in table. Otherwise a demoted user, or an ordinary heir, would keep that sight. It used to be watched only if it was met at the start of the run, which was enough only while sight followed the holder.
- A view's barrier goes by the present holder, since it protects rows from them and changes no result.
- Tables that show the present cannot be seen as anyone was in a snapshot, so a handed-on run is refused them (Z761).
- A schedule's next run has a new snapshot, and so sees as the heir. If it changes rows by what it sees, it is refused (Z760).
- A job that has lost a race read the catalogs of its later snapshot, with some entries of its first. It now reads the first alone. They are then an old source, which must not judge another writer's rows, so such a job fails with 40001 if a change is contested.

**Rejected**, by reasoning and without a build:

| option | why not |
|---|---|
| Freeze the privileges too | A revocation must stop a job within 5 s |
| Refuse `REASSIGN OWNED` while jobs are unfinished | It misses schedules and other users' jobs, and an overnight job would block a departure |
| A dropped view needs nothing of its owner | An owner could drop a view, and so keep a job reading a table after its grant was revoked |
| A temporary table needs no privilege | The check on copying rows, while `users_may_share` is off, and the audit both go by those privileges |
| Let a schedule see as its author for good | The heir would read her rows of a filtered view for ever (Z547) |

**Cost.** A handed-on run records its submitter as `current_user`, even one who has been dropped. An administrator's job that reads a catalog needs an administrator as its heir.
