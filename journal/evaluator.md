# The expression evaluator

## The problem

The main job's CASE must not evaluate a branch for a row that does not take it, results must be
PostgreSQL's, and a scan must not decode `body` for a page that its filter rejects. An early trial of
Calcite's code generator had failed the first two: its AND did not short-circuit, its timestamps held
milliseconds, and with a LIKE it ran at 0.65 million rows a second against 24 million for a plain loop.

## What was chosen

An interpreter over columns. No code generator was built, so there is no measurement of one: the
reasons against were a compile for each statement beside a 50 ms target, and a second copy of every
function's semantics.

- A node gets the rows it is wanted for and returns a dense vector. AND, OR, CASE and COALESCE narrow
  the rows and patch the parts together.
- One node strips NULLs before a strict function and puts them back after. So no kernel handles a
  NULL, and most of the library is one line for a function. It costs a gather and a scatter, but only
  in batches that hold a NULL.
- A vector keeps its producer's form (block, longs, decimals, objects, constant) and converts on demand.
- An expression of one column runs once for each dictionary entry, after the dictionary has served
  twice its size in rows. If an entry fails, the rows are evaluated instead, since no wanted row may
  use that entry.

## What went wrong

- **Remembering every result.** Equal subexpressions shared work because each node kept its vector
  for the batch, and each constant kept a filled array. `id = 0 OR id = 1 OR ...` with 5,000 terms
  then ran 1 GB workers out of heap. Now only a node with a second user remembers, 128 at most (90a2e54).
- **A volatile operand of IN** leaned on that memory to be evaluated once, but the memory belongs to a
  set of rows and each narrowing starts a new one. Found by reading while fixing the above.
- **LIKE used the library's `indexOf`**, which looks for the first byte and then compares. In prose
  the first byte fits every few letters. Testing the first and last bytes together, eight positions at
  a step, took `body LIKE '%refund%'` over 20 million tickets from 25.6 to 19.1 s of CPU, about half of
  which is Parquet decoding (one profile each, on a busy machine). The profile blamed the pattern's
  constructor for 36% of the time. That was an artefact of inlining.

## Regular expressions

`java.util.regex` backtracks, and a cancel cannot stop it in the middle of `(a+)+$`. RE2/J is linear,
at the price of back references and lookaround. Linear is not yet bounded: counted
repeats are expanded, so `((a{200}){200}){200}` would be eight million instructions. The translation
to RE2's syntax therefore estimates the program's size and refuses a large one.

RE2/J alone gave wrong answers: `\ycaf\y` matched `café`, and `(.*?)(\d+)` took the first match where PostgreSQL takes the
shortest. Refusing `\y` on such text would fail a scan at its first accent. An engine of our own, working on sets of
positions, would be exact, and was not built. Instead those cases run on `java.util.regex`, over a text that counts its
reads and stops at 2,000 a character. That also gave lookaround and back references.

On 1,500 random patterns every match then had PostgreSQL's extent, but 17 of another 1,500 divided it differently among
the groups. Such a pattern is now matched again with every preference reversed, and its groups are refused if they
change. About one in a thousand still differed. Those nest quantifiers and choices in a few ways, which are now refused
whatever the text. Of 32,000 fresh patterns, made to be awkward, 3,848 were refused and none differed.

## Checking against PostgreSQL

The library was written from knowledge of PostgreSQL's behaviour, then compared with version 16 in
three ways. Each found what the others had missed.

| Method | What it found |
|---|---|
| Written expressions, kept in `dialect/functions` | 8 of about 130 statements differed. Two were behaviour that is new in 16: the scale of `numeric ^ integer`, and `1_000` and `0x1F` as input. |
| Generated queries (`DialectTest`) | Five faults in choosing overloads, such as `'1' - '1'` resolving to `jsonb - text`. PostgreSQL narrows by literals only if all of them settle. |
| A one-off script that called each of 1,222 signatures from `pg_proc`, `pg_operator` and the casts with edge values | 30 signatures differed and 47 were missing. An empty `jsonb` array sorts before everything; a negative integer wraps when cast to `oid`. |

Left as they are from the last: trailing spaces in a `bpchar` with no length, `pg_typeof` returning
text, and cases where one side raises an error and the other does not, such as `overlay` at position
2^31 - 1 or a bad regular expression flag when the start lies beyond the text.
