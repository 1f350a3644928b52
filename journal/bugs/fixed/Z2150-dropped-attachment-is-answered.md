# Z2150. If a gateway drops an attachment, the answer to the text is stored as the file's
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `DoubtfulAnswersTest.aGatewayThatDropsAttachmentsIsToldFromOneThatCountsNone`

200 PDFs got a wrong label, and kept it after the gateway was mended. Only a refusal showed that a model takes no attachments.

Usage alone cannot convict, since some gateways count only text. So a reply that bills about its text is held, and `SightCheck` asks about two different files. Equal answers fail the statement. Demanding the right word was dropped: a weak model that does get the file could miss it.

**Cost.** Two probes for each worker every ten minutes, at a gateway that counts only text.

**Left.** Recordings, replies with no usage, and a model that words its two answers differently. No real model was tried.

An independent tester (a model) then tried the fix. It caught a plainly blind gateway, but caused [Z3324](Z3324-check-of-sight-costs-answers.md). What it misses is open as [Z3147](Z3147-long-template-hides-a-blind-gateway.md).

**Superseded** in 0.6.0 by [a proof of sight](../../proof-of-sight.md).
