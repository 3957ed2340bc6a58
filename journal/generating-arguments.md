# Generating arguments

**The problem.** The functions were [compared with PostgreSQL](functions-as-tables.md) on fixed samples, and the test passed.
Yet a reader of the code found `to_char(t, 'SS.FF3')` printing `07.FF3`, and a dozen more such answers. The samples had been
written by whoever wrote the function, so they held only the patterns that it had. And the list of known differences had grown
to 24 patterns, one of which excused any answer at all from three functions at their limits.

**The test now** generates its arguments from a seed: values of every type, and text in each small language (dates, intervals,
templates, pictures, patterns, zones), a quarter of it damaged by a character or two. An argument may have any type that converts
to the parameter's, or none. Each seed has one of seven session zones. The cases come from the tables of functions and aggregates, and
a function whose every case is refused fails too. An answer must be PostgreSQL's or `0A000`, but for the two differences in the docs.

Its first run had 230,249 cases, and 21,666 differed:

| | Differed | Mostly |
|---|--:|---|
| Input of each type | 11,515 | dates, times and intervals: other spellings, and other SQLSTATEs |
| Functions and operators | 4,547 | templates, regular expressions, the text of `json` |
| Reading what `to_char` wrote | 2,200 | fields that were skipped, or read too strictly |
| Subscripts, `SIMILAR TO`, `make_timestamptz` | 1,239 | |
| Casts | 786 | the types of the catalogs; summer time after the year 9999 |
| Choice of an overload | 761 | calls that PostgreSQL rejects, and overloads that we lack |
| Operands of two types | 481 | |
| Aggregates | 137 | `json` |

Many of those are one error code for another. The test and the rewriting that it led to also found wrong values that nobody had reported:

- `date_part` of a `date` went by way of `timestamptz`, so outside UTC its epoch was off by the zone's offset.
- `regexp_replace('baac', 'a*', 'X', 'g')` lost the empty match after `aa`. Classes such as `\s`, and `~*`, went beyond ASCII.
- `1e23::float8` must print as `9.999999999999999e+22`. PostgreSQL's Ryū never takes digits that lie halfway between two floats.
- `stddev` rounded its root twice, and was one too high in the last digit for 2 queries of 420.
- `to_char` of a `real` showed digits that it does not have. `greatest(0, 0.0)` gave the wrong one of the two.
- An array's element with a vertical tab was printed without quotes, so PostgreSQL read it back changed.

Reading the documented differences added one more: `clock_timestamp()`, said to equal `now()`, was always 1970.

**Patching or replacing.** Three pieces of code shared one fault: they understood some of a language, and let the rest through.
Unknown patterns were copied as text, regular expressions went to the library with a few escapes respelled, and dates were read by
a grammar of our own. Each could have been given a list of what to refuse, but such a list is complete only by luck. So each now
parses its whole language, and has one place where it refuses. The date parser splits tokens where PostgreSQL does, since that
decides what odd text means; after that, 10,000 differences in dates and intervals became about 30, of two causes.

**What is refused rather than copied.** Where PostgreSQL 15 wraps around, garbles base64 after its padding, or drops the rest of a
number's picture, we refuse. `cbrt` is refused too: the C library's last digit is often not the nearest, and Rust does not call that library for it.
Overloads that we lack are declared in a table, as refused, because leaving one out can hand its calls to another.

**What cannot be compared.** PostgreSQL's sum of floats, and its choice among equal values, depend on the order in which its plan
meets the rows. The test gives aggregates only floats that add exactly, and no two equal values that print differently.

**Longer runs** found a long tail: 12 more in 300 seeds, and then 5 in 350 fresh ones, nearly all one error code for another on input that
is wrong in two ways. With those fixed, 300 fresh seeds (2000 to 2299) had 10,891,923 cases: 10,273,932 agreed, 617,791 were refused,
200 differed as documented, and none otherwise. That took four minutes. The suite runs seven seeds, in about eight seconds.

**A wrong guess.** The test first took a minute, and the regular expressions were blamed. It was PostgreSQL, repeating the empty string two billion times.
