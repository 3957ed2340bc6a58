# `weir migrate` refused long files and some `COPY`s, and panicked at an empty one

**Status:** fixed

**Found by** an independent test of the operator's tools. A file of 23,000 short statements got `54000`, and a `COPY` with `DELIMITER ';'` on a later line a syntax error in its rows.

**Cause.** All the text between two `COPY`s was parsed as one query. A `COPY` was found by the word `stdin` after the last semicolon, even one in a string. The lines of an empty one were a literal outside the file, whose address was subtracted from the file's.

**Fix.** The file is cut at the semicolons that the scanner finds, and each statement is parsed alone (`sql/src/script/mod.rs`). A `COPY`'s lines are always a part of the file.

**Cost.** One call of the parser for each statement.

**Test.** `a_file_is_split_where_the_scanner_finds_semicolons` in that module, and `migrate_gives_a_copy_the_bytes_of_the_file_if_it_names_their_encoding` in `crates/weir/tests/files.rs`.
