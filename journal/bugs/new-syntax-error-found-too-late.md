# Statements ran though a long `INSERT` later in their text had a syntax error

**Status:** fixed

**How it showed.** An independent audit of [that fix](new-parser-guess-misses.md). `INSERT ...; COMMIT; INSERT ...`, with a stray comma in the last of 300 rows, committed its first statement. After a `BEGIN` it left a failed block open.
PostgreSQL runs nothing of such a text. Before that fix it took a text of over 32 KiB.

**Cause.** The later rows of a long `INSERT` were first parsed when it was bound.

**Fix.** Their syntax is checked with the rest of the text, a batch at a time (`sql/src/parse.rs`).

**Test.** In that file, `a_syntax_error_among_many_rows_refuses_the_whole_text`.

**Cost.** The parser goes over those rows once more, though it hands back no tree.
