# Z2515. `'infinity'` is written to a lake, where other engines cannot read it
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `OutsideWritesTest.aTimeThatIcebergLacksIsRefused`

It was stored as the largest number, on which PyIceberg overflows. The sink now fails with 22008 for an infinite date or timestamp, and for the time 24:00. An independent tester (a model) then failed to break it.
