# Functions as tables, tested against PostgreSQL

Some hundreds of overloads must have PostgreSQL's result types, values and errors, and expressions are
stored in the catalog, so a function needs a name that outlives a release.

The usual design is an enum with a variant per function, and a match each for resolution, evaluation,
display and strictness. That spreads one function over four places, and its serialized form is the
variant's number, which reordering changes. Instead a function is one line, `strict("left(text, int4) ->
text", body)`, and its signature is its identity. This was argued, not measured. What planners must
recognise (comparisons, `= ANY`, `AND`, `CASE`) stays in the `Expr` enum.

The tables then paid for themselves in testing. Because every signature is data, a test can call each
overload with edge values of its types, and each name with pairs of types, and put the same calls to a
real PostgreSQL 15. The first run had 124,010 cases in its four failing groups, and 2,094 differed. Most
were PostgreSQL wrapping around in `make_interval`, the spacing of `json`, or the test's own confusion of a
NULL array with no rows. The real mistakes that it found were ones that hand-written cases would have missed:

- Rust's shortest printing of a float breaks ties upward, and PostgreSQL's to even: `-100000001490116.13`
  against `…16.12`. We had assumed that "shortest" was unique. Printing now uses Ryū, as PostgreSQL does.
- `'"a"'::jsonb -> 0` is `"a"`, since PostgreSQL stores a lone scalar as an array of one.
- `nullif` of a `timestamp` and a `timestamptz` has the first's type, not the common one.

The differences that remained were listed as patterns, so that a new one failed the test. Both the fixed values and
that list have since been replaced: see [generating-arguments](generating-arguments.md).

Two choices made for planners follow from values not knowing their types. All integers are one `i64` and
all strings one `Text`, so `int4 = int8` and `varchar = text` need no cast and stay equalities between
columns, which can be traced to indexes. And sessions are always in UTC: with a zone per session,
`date_trunc('day', t)` in a view would have a different answer for each reader.
