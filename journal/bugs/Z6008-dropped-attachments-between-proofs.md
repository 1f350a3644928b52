# Z6008. Answers between two proofs of sight are trusted
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `SightTest.aFailedProofWithdrawsTheAnswersSinceTheLastGoodOne`

If a gateway starts to drop attachments, up to ten minutes of its answers are about the text alone, and stay stored. Clear the model's answers after such an error.

**Cause.** A proof is trusted until the next one, and one that fails withdraws nothing.

No fix has been tried.
