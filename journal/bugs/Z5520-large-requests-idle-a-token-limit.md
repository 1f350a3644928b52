# Z5520. Large requests leave a token limit unused
Status: open
Found by: the control plane's simulation, in schedules with loans
Test: `FaultScheduleTest.aTokenLimitIsUsedInEveryMinuteThoughRequestsAreLarge`

A pool gives a gateway of 2 million tokens a minute four owners, and one request in fifty takes 200,000. With seed 127, no request was sent for 15 s, long after the last fault, and that minute used 82% where 85% is required. No limit was passed.

The owners' accounts showed two causes, and both are fixed:

- Three owners waited with large requests at once, each with about 100,000 tokens of room. The one that lacks least now borrows the others' room (`RoomPool`).
- A large request kept the fourth owner's window full for 20 s. When it left, the pace made good only a second, and the room stayed empty. The pace now makes good as much as its largest recent request.

Over 400 pooled schedules with a token limit, of which about 120 end at 4 million or less:

| | Mean use of those 120 | Schedules under 85% |
|---|---|---|
| Before | 94.9% | 4 |
| Pooled room | 95.3% | 3 |
| The pace | 95.6% | 3 |
| Both | 95.9% | 1 |
| Making good only a large request's own wait, by degrees; not kept | 94.6% | 5 |

Each change also shifts a seed's later draws, so only the totals say anything, and the counts are small.

**What stays open** is seed 4911, which uses 80% in its last minute. It was not traced. An owner that waits alone still leaves its room unused.
