# What a small query costs its coordinator

A profile of `LIMIT 100` with calls has no hot spot. The largest avoidable part was that each answer woke a driver and a session, and left as a packet of its own.
Beside a burst of 300 statements, even another user's `SELECT 1` waited for seconds, since sessions ran in the order in which they woke.
