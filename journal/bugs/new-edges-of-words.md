# A pattern with `\y` took other text than PostgreSQL's, beyond ASCII

**Status:** fixed

**How it showed.** `regexp_match('Mrs é', '\y(Mr|Mrs)(.*)')` was `{Mr,"s é"}`. And `\y` saw no edge between a letter and a combining accent, or a joiner.

**Cause.** The library's DFAs give up at the first byte beyond ASCII if the pattern looks for the edges of words, so the match could not be
[divided among its groups](new-groups-of-a-match.md), and the library's own groups stood. Its other engines count marks, joiners and connectors as parts of words.

**Fix.** Such a pattern's NFA is run by our own code, with PostgreSQL's idea of a word (`expr/src/builtins/word_edges.rs`). So is `\Y` over any text beyond ASCII, since the
library's test for ASCII holds between the bytes of one character.

**Test.** `edges_of_words_agree` in `crates/expr/src/conformance/` puts 7,500 such calls to PostgreSQL.

**Cost.** Those searches follow every live state for each byte, where a DFA takes one step.
