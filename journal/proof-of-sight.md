# A proof of sight

**Problem.** Some gateways drop an attachment, and answer about the text alone ([Z2150](bugs/fixed/Z2150-dropped-attachment-is-answered.md)). Up to 0.5.0, `SightCheck` sent the rows first,
held their answers, and compared the bills and answers of up to three probes. It had to spare LIMITs and budgets, so it missed a blind gateway under them
([Z3147](bugs/fixed/Z3147-long-template-hides-a-blind-gateway.md)). Holding paid answers brought [Z3324](bugs/fixed/Z3324-check-of-sight-costs-answers.md),
[Z4444](bugs/fixed/Z4444-throttled-routine-probe-holds-answers.md) and [Z4521](bugs/fixed/Z4521-throttled-probe-of-sight-slows-the-rows.md). This page supersedes that check.

**Decision.** The proof comes [before any row](../docs/guide/attachments.md#gateways-that-drop-attachments), and it is one that a blind model cannot give: six random digits, read back from a picture.
Nothing is held, and no bill is read. The old check would not demand the right word, for fear of weak models. Their administrator can now declare `vouch_for`.

- **The whole route waits,** and not only the rows with that medium. While it waits, all its probes are probes of sight. Otherwise an answered ordinary probe would close the breaker,
  and a gateway that turns away only the digits would hold a job with no reason given. The price is that a model which refuses PDFs fails a statement with one PDF among its pictures, unless `pdf` is vouched for.
- **A probe is charged to the day, and not to the statement.** A second count inside the statement's figures would have had to be subtracted again for each later plan, and each run of a job.
  A statement whose budget has no room for any call sends no probe. An independent tester (a model) then had every probe billed and broken off, and a job sent them without end outside its budget. So only 16 billed probes are free for each proof.
- **An answered probe is no evidence about the site's question.** It must not convict a row, or spare a site whose first 100 inputs all failed.
- **The digits are searched in the whole reply.** An undeclared thought would otherwise pass for blindness.
- **The PDF holds a picture, and no text.** A gateway that passes on only a PDF's text would read printed text, and still be blind to every scan.

**Are the digits legible?** They are drawn with a pen along arcs, 64 pixels high, since a server may have no fonts. No hosted model could be reached from the machine, and its package registries gave no vision language model. So no model was tried through a gateway.
A developer (a model that sees pictures) read two pictures and one rendered PDF of the first shapes rightly, without knowing their digits. Tesseract, with no list of allowed characters, read 200 random numbers:

| Shapes | Pictures read rightly | PDFs, rendered by Poppler | Usual mistakes |
|---|---|---|---|
| First | 179 | 165 | 5 as 9, 7 as `/` or 1 |
| A hook on the 7, a wider 5, a thinner pen | 175 | 174 | 5 as 9 |
| A 5 with an open bowl, as now | 191 | 178 | a leading 5 as 9 |

The fake model reads the pixels too, by a coarse font of its own. The digits are nowhere else in the request.

A gateway that answered with Tesseract's reading passed both proofs on a running cluster. With the proof switched off, 46 of the 50 seeds of `SightTest`'s oracle fail.

**Left.** A gateway can go blind between proofs, or be blind behind only some of its backends. No client can exclude that. The old check did catch one such case, a gateway whose bill dropped as it went blind, and the script of Z2150 that shows it now fails. A gateway may also pass one picture and drop a second, or pass PNG and drop another format.
