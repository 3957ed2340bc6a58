# Files as people save them

`COPY ... HEADER` skipped its first line unread. A UTF-16 file could be all one such line, so it loaded nothing and succeeded. `weir migrate` refused a byte order mark, and a file that failed halfway could not be run again.

## COPY

Every line is now checked, and an encoding is converted as the bytes arrive, before lines are looked for: the second byte of a Shift JIS character may be a backslash. Nothing is detected.
`encoding_rs` follows the web, where `LATIN1` means `WIN1252` and unassigned bytes are control characters. Both are undone, and a test compares the upper half of 24 code pages with PostgreSQL.

Constraints are checked on many rows at once, far from the decoder. Passing line numbers through the write path would cost every `COPY`, so the line is looked for only after a failure.

One CSV file was saved in 69 ways, and each was loaded with three sets of options into Weir and PostgreSQL. That found one silent difference: `HEADER MATCH` accepted an empty file.
Where a file has two bad lines, Weir may name the later one.

## The history of `weir migrate`

| Record | After a crash in the middle of a statement |
|---|---|
| One row for each file | the statements before it run twice |
| A row before and after each statement | nobody knows whether it ran |
| **A row in the statement's own transaction** | it ran if and only if the row is there |

The statement and its row are sent as one message, so the server runs them again on a conflict, as it would an autocommit statement. Two runs at once collide on the row's key.
A statement that cannot share a transaction fails first, and is then run alone and recorded afterwards. That leaves a short window, and sends part of a very large `COPY` twice.

## Positions

The parser's Rust wrapper drops the position of a syntax error and keeps the token's text. The place is the first such token at which the text so far fails in the same words, found by bisection.

Giving errors a position broke one thing: the binder recognized an error by comparing the whole of it.
