# Unicode's cases and classes

`lower('ÉCOLE')` was `École`, as under collation C. Applications expect `école`. The model is PostgreSQL's `C.UTF-8`: order by code point, so no index changes, and one character for each in another case.
Rust's `to_uppercase` makes `SS` of `ß`, so the full mappings are cut back to the simple ones.

## Rows that were stored under the old meaning

`CHECK (s = lower(s))` let `É` in. Under the new meaning a restore would fail. Each such function has a twin for ASCII, which `COLLATE "C"` needs anyway, and the checks and partial indexes of an old backup are given the twin.

The first plan was to leave every stored call with its old meaning. A view keyed by `lower(email)` would then have stopped matching a new query's `lower($1)`, with no error. Views hold no rows to the old meaning, so they move.

## Regular expressions

Unicode's `\w` compiles to hundreds of states, so `^\w{1,64}$` would be too large, and plain ASCII would pay for it too.

| Option | Why not |
|---|---|
| Raise the limits | every search is charged by its states, so long texts would be refused |
| Replace each character of the text by one that stands for its class | ranges in the pattern split the classes, and offsets must be mapped back |
| **Cut each class down to the regions of Unicode that the text uses** | chosen. ASCII text compiles exactly as before; a pattern is compiled once for each mix of 13 regions |

These were argued, not timed. The library's DFAs cannot find the edge of a Unicode word, so such a search falls back to its NFA for the longest match. Reusing the DFA's own NFA for that found nothing, because it is compiled without captures.

The comparison with PostgreSQL found one thing that was not expected: a value of type `name` has collation C, so `upper` of it stays ASCII.
