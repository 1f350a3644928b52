# Z60. A probe's cap leaves no room to reason, so one bad row fails a statement
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aProbeHasTheRoomToReasonThatRowsHave`

The fix for [G4](G4-room-for-reasoning-fails-good-rows.md) caused it, and no release has it. Probes had the lowest cap, which a gateway that refuses cut-off JSON refused every time.
They now start at the full cap, and each refusal changes between the two (`Probes`).
