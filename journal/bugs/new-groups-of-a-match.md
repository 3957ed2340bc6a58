# The groups of a regular expression took their first alternative

**Status:** fixed

**How it showed.** `regexp_replace('Mrs Smith', '^(Mr|Mrs)\s*(.*)', '\2')` was `s Smith`. About one random pattern in ten gave other groups than PostgreSQL.

**Cause.** The fix of [2.34](2.34-small-differences-in-queries.md) found the longest match, but still divided it among the groups as Perl does.

**Fix.** The match is divided from left to right: each part takes the most that leaves a match for the rest. Only a repeated group in a pattern that is not greedy
still differs, as [the list of functions](../../docs/functions.md#differences) says.

**Test.** `crates/sql/tests/sql/answers/functions.sql`, "Each group, from left to right". The comparison on generated arguments no longer excuses greedy patterns.

**Cost.** Where a pattern has alternatives or a repeated group, and its groups are wanted, the match is walked once or twice for each part.
A group that is repeated millions of times in one match may exceed the statement's limit of work. So may one that is repeated 10,000 times,
if each round has to look to the end of the text, as in `^(a|a.*b)*$`.
