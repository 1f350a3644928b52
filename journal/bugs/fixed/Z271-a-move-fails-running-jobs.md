# Z271. Moving a gateway fails its running jobs, which take the new URL with their old key or model name
Status: fixed
Found by: an independent tester (a model), on the fix for G12
Test: `LimitsInUseTest.aJobStaysAtItsServiceIfTheNewOneAllowsNoMore`, `LimitsInUseTest.oneThatHasMovedTakesTheOptionsThatAreSetNext`

**How it showed.** A job failed with 401 when the URL and the key were changed in two statements, and with 404 when the model got another name at the new service. Both tests timed out.

**Cause.** [G12](G12-moved-gateway-floods-the-old-url.md) made every running statement follow a new URL, with the options of that moment alone.

**Fix.** A statement stays at its URL, as it used to, while no limit is higher than that URL last had. Only then would it flood the old service. Once it has moved, it takes every later change of options.

**Cost.** A move that raises a limit and also renames the model still fails running statements, with an error that names the model. They used to go on, above the old service's quota.
