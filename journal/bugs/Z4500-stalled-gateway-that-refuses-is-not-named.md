# Z4500. A stalled gateway that still refuses bad rows is not named
Status: open
Found by: an independent tester (a model), with the fault check's silent gateway
Test: `WaitsTest.aJobNamesAGatewayThatOnlyRefusesItsBadRows`

The rest of [Z3400](fixed/Z3400-silent-gateway-is-not-named.md). A gateway held every good row, and refused one row in 29 at once as too long. The job's `waiting_for` stayed NULL for 138 to 156 s, against 22 s with no bad rows. Its rows were right.
`bench faults --http 2` can fail on it.

**Cause,** by reading. Any reply but a rate limit or a timeout ends the silence, however many older requests are open.

No fix was tried. A second clock that only a value resets would give the reason, and leave the choice among a pool's gateways alone.
