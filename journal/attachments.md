# Attachments

**Problem.** An input was UTF-8 bytes, whose length stood for its tokens and which travelled to its owner. At 1,000 requests/s, images of 200 kB are 200 MB/s,
and a gateway that stalls for a minute holds 12 GB of them. Answers must be stored by content, so the bytes are needed before a call even has an owner.

## Where the bytes go

Only the chosen design was built. The others were judged by arithmetic.

| option | verdict |
|---|---|
| `read_file` as an ordinary function, with the bytes sent as a text | Reads one file at a time on a driver, so 30 ms of S3 gives 33 rows/s. A missing file fails the statement. Each byte crosses a link and two disks. It remains the way of `bytea` values |
| A key made from the path, size and ETag | One read, and none for a stored answer. But copies are paid for again, and a folder has no tag that can be trusted |
| Read for the digest on the row's node, and again at the owner (chosen) | Two reads and two hashes for each call. Nothing large waits or crosses a link, and the frames, flights and outcomes did not change |

The attachments are part of the call's first argument. As a further argument they would have been part of the question, and about ten planner rules take everything after the first for that.

## Decisions

- **A bad file fails at an owner,** and not on the row's node. Otherwise the rule about 100 failures in a row would not see it, and a wrong prefix would commit a table of NULLs.
- **Probes carry an attachment.** A model without vision answers a probe of text, which would convict every row. A row's length for blame includes its attachments.
- **Rows with equal bytes share a flight, which holds one row's path.** If that file changes, each row reads its own again, and an unchanged one asks under a key with its path. That answer can be bought once more later.
- **Budgets reserve the dearest rule that we know,** gpt-4o-mini's 5,667 tokens a tile. The rules are from memory of the providers' guides, and no provider was called. Bytes are no bound: a blank PNG of 2 kB can cost 36,835 tokens.
- **Sizes and pages are read from headers by hand.** ImageIO has no WebP. PDFBox would parse a stranger's whole file on a worker, with no bound on its memory that we could prove. It was not tried.
- **No packing,** since the check of packs compares texts. **No proxy,** since it reads only text. **No batches:** 200 MB holds 750 images, and the survey would copy every byte to the store. The flex tier needed nothing.
- **A view with files refreshes in full.** No snapshot says that a file has changed.

## Measurements

`bench attachments`, with 4 workers of 2 GB and the fake model on 8 cores that other work kept full. One run each.

| | result |
|---|---|
| 100,000 images of 200 kB at 1,000 requests/s, before the two changes below | 123.7 s, or 81% of the quota; 2.7 ms of CPU each |
| A stall of 60 s in that run | 59,000 open requests with 11.9 GB of images. The largest live heap went from 72 to 114 MB |
| 30,000 images, after them | 79% in steady state: 15 s to warm up, and then 90 to 96% in most seconds. Images of 100 bytes gave 98% |
| A gateway 80 ms away, with one HTTP/2 connection for each worker | 380 requests/s |
| The same, with more connections while large bodies wait for a window (kept) | 870 requests/s. On loopback it showed no gain |
| 100,000 images at 2855c37f, on a quieter machine | 108.7 s: 96.3% in steady state, and 92.0% from submit to commit; 2.3 ms of CPU each. In the stall, 13.2 GB of open images, and a live heap from 75 to 105 MB |
| 100,000 images at 0dbd8cd6, on 32 idle cores | 106.5 s: 96.7% in steady state, and 93.9% from submit to commit; 2.1 ms of CPU each. In the stall, the live heap went from 75 to 108 MB |

**The aim of 95% holds in steady state, but not from submit to commit.** The heap still grows by about 2 kB for each open request. SHA-256 was the largest item in a worker's profile, at about a tenth.

## Wrong guesses

- The memory that grew in a stall was the fake model's, which kept each open request's body.
- `sum(length(read_file(...)))` ran out of memory, since a page of paths is small. It is now among the functions that get a few rows at a time.
- S3 answers a HEAD in a missing bucket as it does for a missing object, so a missing object is confirmed by a read.
