# The default of a function's parameter changed with labels and with the caller's path

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** After two `RENAME VALUE`s, a default stood for another value of its enum, and a `DELETE` removed the wrong row. `DEFAULT nextval('s')` drew from the caller's sequence of that name.

**Cause.** The default's text was bound at each call with the names of the body, and a quoted body keeps none.

**Fix.** The text is read by the maker's path, and its instants are given offsets. A change of the schema that would alter its meaning writes it anew, and one that drops what it names needs `CASCADE` (`sql/src/bind/routine/defaults.rs`). Recording the names would have needed a new format, and would not have helped the functions that 0.2 made.

**Test.** The end of `tests/sql/routines.slt`.

**Cost.** Each change of the schema looks through the defaults' texts. A default whose label was renamed under 0.2 must be written again.
