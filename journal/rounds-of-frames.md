# Rounds of frames

## The problem
[On 80 machines](where-the-time-goes.md), the thread for calls took 230 µs a call, against about 25 on one. The threads for requests between nodes took 43, the answer store's 35, and the tunnels 209.

`ManyAskersTest` runs the real call path on 80 simulated workers, with 20 calls a second between each asker and each owner, as on that cluster. It counted **1.42 messages and 0.35 replica round trips for each call.**
A replica costs two more messages, a write to the spool, and a wake-up of seven threads in turn.

The cause was the rule that a lane flushes once it holds an eighth of its open calls. That was tuned with four askers and eight owners, whose lanes have hundreds open. With 80 and 37 a lane has a dozen, so nearly every answer was urgent.
Each flush then sent the count of departures at once, replicated, and sent the answers after that.

## What changed
| For each call, in the simulation | Messages | Replicas | Quota used |
|---|--:|--:|--:|
| Each lane decides | 1.42 | 0.35 | 100.0% |
| Rounds | 0.32 | 0.02 | 100.0% |

- Urgency is judged over all of a statement's lanes at a node. A round goes to all peers, so its answers share one replica, and its departures share their message.
- A round waits up to 300 ms while the owners' queue is long, and 100 ms while it is short. It goes at once if its messages are full, or it holds a megabyte.
- A small statement's lanes still decide alone, and take the waiting frames along.

Choosing the replicas' holder hashed every worker's name for each replica. The order is now kept until the members change.

On the gateways' side, an owner with four gateways sends bursts of about four requests. A PING now shares the write of its burst. That saves a packet, but few wake-ups: 1,183 a second against 1,214, in one run each of
`bench job --pool --quota 1620 --workers 1`.

The rounds were counted in the simulation alone. No cluster has run them yet.

## Options
| option | verdict |
|---|---|
| Only the pause of 100 ms, with nothing urgent | By arithmetic, still one message a call: 80 askers, both ways, ten times a second, for 1,600 calls |
| Answer when the asker's next message comes | Not built. It would save an acknowledgment in four packets, but an owner needs its own timer too, and the two would send twice |
| Rounds of over 300 ms | Not tried. A departure's news and the ask that it brings each wait for a round, and the queue holds only a second |
| A shorter queue, for less garbage collection | Built for over 8,192 rows a second at one operator, and dropped: operators of the whole-table job reach about 5,000. At lower rates, rounds need that second |
| Read replies with the PINGs' answers from 16 open requests, not 128 | Built in 392a210b, and reverted. Wake-ups went from 1,183 a second to 876. But quota use was 97.2% against 98.1%, and 82% against 87% on overloaded cores. That may be noise, and needs a quiet machine |
| Arm the write fuse once for a whole burst | Not built. It would halve `timer_settime`, but a freeze anywhere in the burst would then kill the worker |

## What stands in the way
Messages still grow with askers times owners: about 530 a second at each owner, however few calls it has. Only fewer askers or fewer owners would lower that.
Most packets that are left are the gateways': a reply comes in a packet of its own.
