# Z6101, Z6102, Z6412, Z6966. `strip_quoted` drops marked forwards, and the writer's own lines
Status: fixed
Found by: two independent testers (models), on other systems' faults and on views
Test: `TextFunctionsTest.aMailKeepsItsOwnWordsAndItsForwards`, `whatIsInDoubtStays`

Forwards under French, Apple Mail's and MailMate's marks were lost. So were sentences that start with "On" above a quotation, the rest of a letter after "On 3 May at 10:30 your courier wrote:", and replies between `>` lines below "Original Message".

**Cause.** It dropped whatever resembled a heading, and kept a forward only if it knew the mark's words.

**Fix.** It drops only what it is sure of. The tests were seen to fail first.

| part | is dropped only if |
|---|---|
| "... wrote:" | it holds nothing but a date, a name and an address. A second line may hold only the address or the verb |
| An earlier message without `>` | it has a header, or a heading with a date and an address; no reply follows a `>` line further down; and the writer does not point at it, with a colon or a word such as "below" |
| A quotation | it does not open with a mail's header, under a mark in any language or none |
| A signature | it is within ten lines of its mark, and before any postscript |

A mail with nothing left is returned whole.

**A tester (a model) then found** that a forward was dropped if its subject came after the sixth line of its header (Z6966). The subject is now looked for at any distance, and the message stays if there is none.

**Cost.** More tokens stay, such as an earlier message under "On 5 Jan, Ana wrote:" with no address and no `>`. The test had expected that one to go, but it cannot be told from a writer who cites a courier's note.

**What is left.** A header that the writer pastes, with no word or colon that points at it, looks exactly like Outlook's earlier message. It is dropped with all below it, the writer's closing lines included.
