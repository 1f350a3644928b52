# The gateway client

## The problem

A permit cools from the moment its request is known to have arrived, and nothing may queue between permit and socket.
The JDK's client failed calls past a stream cap, resent after REFUSED_STREAM unseen, and reports no arrival; OkHttp
queues without bound. So the client is our own, on Netty's codecs. It has no queue: the dispatcher asks `ready()`, takes
a permit, and writes.

## Knowing that a request arrived

- **HTTP/2:** a PING after the request's last DATA frame. The request joins the next PING when its write completes, not
  when it is issued, because flow control can hold a body back and let a PING overtake it.
- **HTTP/1.1:** the plan was `TCP_INFO`'s count of unacknowledged packets. That count is also zero while data has not
  left the host, which is just the case of a cut link, so the client asks `SIOCOUTQ` (unsent plus unacknowledged bytes)
  instead. This was reasoned, not observed.

I expected delayed acknowledgments (40 ms) to cost HTTP/1.1 about 4% of the quota. On loopback they did not: against the
referee, 750,000 rows at 15,000 requests/s used 98.6% in steady state, with a busiest second of 14,985. A real network
was not measured.

An aborted stream keeps its permit until the PING or the connection's end, since its bytes may still be on their way.

## Telling a bad row from an outage

Attempts used up on 5xx fail a row, and a gateway that stays down fails the statement. From one row the two look alike.

1. Counting every failure turns an outage of a few seconds into NULLs.
2. Counting a failure only while other requests succeed leaves the last row of a job, if it always gets a 500, waiting
   for ever: there are no other requests.
3. Resending the last good request as a control would send a finished or cancelled statement's text.

The code does 2, and when it lacks evidence sends a fixed probe. A lone row that always gets a 500 fails after 8 attempts
and about 3 s. Evidence must come from a request that was *sent* after the row's last failed one, since answers from the
40 s tail keep arriving well into an outage.

The 10 s that an interactive statement waits are counted on the asking side. Shards move away from an owner that cannot
connect, so in a full outage no one owner need see 10 s of it.

## Quirks are learned, not configured

No output-cap field works everywhere, and embedding batch limits differ. Model options were the obvious way. But
`max_tokens` is refused with a clear error where it is wrong, whereas `max_completion_tokens` is silently ignored, so
starting with the first and switching on that error is always right and needs no option. Batch limits and `ai_agg`'s
chunk size shrink on the gateway's refusal in the same way.

## Frames that servers take for attacks

A cancel reset all its streams at once. Netty servers allow 200 resets in 30 s and Jetty 128 control frames a second, so they
dropped the connection under other statements: a 12,000-row job beside six cancels sent 12,595 and 13,062 requests. At a
distance our own Netty did the same to itself. It answered each late frame of a reset stream with another reset, counted
those against its server-side limit, and sent GOAWAY.

| option | verdict |
|---|---|
| Pace the resets | Six a second cannot clear a cancel of a thousand streams. |
| Never reset | A lone cancelled statement would hold the gateway's slots for 40 s. |
| A connection for each statement | 300 analysts on 30 owners, with a handshake before each first call. |
| **Pace them, and replace a connection that has too many** | Closing one that nobody else needs ends all its streams with no frame at all. |

The worn connection serves until its replacement is open, since three round trips without one would idle the quota.
Through nginx and Jetty, five cancels now cost a 4,000-row job under 0.2%.

With one PING open at a time a request waited up to two round trips for its proof, and next door the PINGs had no limit
at all. They now overlap, 10 ms apart. A rate alone does not satisfy Jetty, which counts frames as it reads them: a server that
stalls for a second reads a burst. So at most ten are open, and at a distance they are spread over the round trip. At 80 ms
and 4,000 requests/s, 80,000 rows used 91.3% of the quota in steady state, and 98.8% with `min_round_trip` (one run each).

Jetty still ended a connection now and then ([Z5273](bugs/fixed/Z5273-jetty-counts-its-own-resets.md)). Its counter, logged in one run, showed 321 resets of ours and 300 of its own, paired on each connection: it resets a stream again when the upstream's reply finds it gone.
A pause gathers those in one second, so no pace is safe, and only the total can be bounded. A connection to Jetty now sends 8 beside PINGs, and 70 once it is retired. Other servers keep 180, since an unreset call holds the gateway's slot.
Three runs with Jetty paused for over a second, ten times each, then lost no connection. The fault had shown in one run of six, so the proof is `PacingTest`'s count and not those runs.

## Large replies

Fifty embeddings replies of 2 MB, interleaved by the server into buffers that doubled, ended a 1 GB worker. Smaller batches
would have cured it at five times the requests. Instead each stream keeps a 64 kB window until it is given one of 16 MB of
turns, which costs a large reply one more round trip.

## A false alarm

A test that retired HTTP/2 connections with GOAWAY lost requests, and I suspected the client. The fake service's codec was
closing the whole connection on DATA for a stream that it had disowned. The client's GOAWAY test now uses raw frames.
