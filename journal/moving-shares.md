# Moving shards and permits

## The problem

Each change of owners cost more than it had to, on separate machines: 25 s of quota to grow from 20 workers to 80, a 50 s wait for analysts when a worker restarted under a
per-minute limit, and a job that ended at one owner's pace while 29 idled. Figures below are from the simulation.

## The 50 s wait: a wrong guess

We took it that the restarted worker got its shards at once and its permits a minute later. I worked out three ways to share out a shortage before I tried to reproduce it, and could not: the newcomer
had its full pace within a second. The cause was elsewhere. The keeper bounds a lost owner's use by the furthest that it ever let it run, and kept that as a maximum for life. An owner that had once had no per-minute
limit could have run without bound, so nothing of its share came back for a minute. With the limit added by `ALTER GATEWAY`, the old code gave the restarted worker nothing for 54 s and used 87%, just as on the machines. The keeper now keeps only the leases that the owner may still obey, which it knows from the echo.

The attempt showed another stall. Survivors were cut to their smaller share at once, and sent nothing until the excess had cooled: 2,500 of 4,000 a second for 3 s. They now keep what they have in use, and their pace brings it down.
Lowering in every ledger would never free anything, since permits move only once the last lowering is obeyed. The longest stall of any owner is now 0.9 to 2.2 s.

## A lost owner's permits

Its share was out for 5.6 s: lease, delivery and window. Only requests that are on their way when the lease ends need the 2 s for delivery. An owner may now have at most a third of its share on its way, so the rest returns
after 3.6 s. A kill every 30 s among 8 leaves 96.9% used, against 96.3%. The cap binds beyond a round trip of 330 ms.

## Who owns

| option | verdict |
|---|---|
| By name, at once | A cold worker gets shards, and 22 of 30 owners change together on growing to 80 |
| Never replace a working owner | Fewest moves under random faults. With workers killed in turn, a kill hits an owner 3 times in 4 and not 2, by counting. Disks stop matching shards |
| Permits first, shards later | The permits idle just as long |
| **By name, but in steps while requests flow** | 0.5 s lost on growing to 80 |

A newcomer was paced by what it had been granted so far, and used freed permits slowly: moving a whole share lost 1.6 s. Pacing it by its full share lost 0.8 s, but a start's burst then came back every second
(1,890 in 100 ms against 1,593). It is now paced at seven eighths while it is short.

Shards wandered during an outage because a worker that has not tried the gateway looks healthy. An owner is now dealt out only once another has sent, and otherwise one at a time with doubling gaps: at most 13 of 40 workers own shards during a
40 s outage. My first version counted a request from an owner that reported itself cut off in the same heartbeat, and all 40 took a turn. The second dealt out those that were a heartbeat late to notice that the outage had ended.

## Lending

An idle owner lends its pace, not its permits, and the usual transfers follow. One busy owner of 8 gets 77% of the quota, against 12%. A quarter stays with each lender, so that a small query never waits for a recall.

## What else the simulation found

- **One over the quota, from before.** A frozen owner woke, wrote late, and reported all delivered before it was a member again. The keeper then gave away the write that it had kept, while that was still cooling. The new timing
  brought it into the 2,000 seeds. It needs a quota under 50, which has no slack.
- **A false `min_round_trip`.** Crediting the shortest trip of the last two seconds went over in 8 of 500 distant schedules: after a cut, all recent trips are long. The shortest since the option was set does not.
- **A test that passed by its seed.** Backing off to 50 of 100, where refusals count, met its bounds on under half of 20 seeds, before and after these changes. Longer rests did nothing. A sharper brake everywhere cut use under
  20% random refusals to 87%. Braking sooner only near a known limit, and trusting the recent peak up to 15% refused, meets them on 19 of 20. It costs 3 points under 20% random refusals (90.7%).

## Links

A worker's first wide exchange opens a link to and from every other. 400 links between two servers in one new JVM, three runs each on a busy machine:

| TLS | CPU, s | the next 400 | resident memory for those |
|---|---|---|---|
| the JDK's | 7.9 to 8.8 | 3.7 to 4.5 | 165 MB |
| **BoringSSL** | 3.2 to 3.6 | 1.0 to 1.4 | 14 MB |

On separate machines the first `GROUP BY` on 399 workers took 5.5 s, against 11.9 s before and a goal of 3 s. Later ones took 4.0 and 5.3 s, so links were no longer the main cost; the store was three cores.
On 795 it took 6.6 s, where 744 had failed. The rig was not the same as before, and so few rows get only 20 readers.

Netty exports no key material from BoringSSL, so the proof of the secret covers the server's public key instead. Opening all links in the background was not built: it would not help a new cluster, and 800 workers would hold 640,000 idle connections.
