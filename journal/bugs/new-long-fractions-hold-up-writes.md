# Indexed numbers with long fractions held up other writes for seconds

**Status:** fixed

**How it showed.** One insert of 9,000 indexed numbers with 4,800 digits after the point, 18 MB in all, held up other writes for 2 s on a busy machine. As much text did for 0.3 s. Nothing was lost or wrong.

**Cause.** A row had a number in binary, and a key spells a fraction in decimal, which takes time with the square of its length. The leader and each replica did that for each index.
No other key would do: a decimal fraction has no finite binary form that is the same at every scale, and leading digits alone cannot be had exactly without all the rest.

**Fix.** A number with over 256 digits after the point is packed as its key, with its scale. Whoever packs it spells it, once, and it is put back into binary only for whoever computes with it. So its key
is a copy, in an array or a document too. To find the end of such a column in a key no longer decodes it. The [limit on these numbers](new-long-numbers-in-later-indexes.md) is gone.

**Test.** `crates/types/tests/properties.rs`: `long_numbers_keep_their_order_and_identity_when_packed` and `a_packed_row_has_the_keys_of_its_long_fractions_and_gives_the_same_numbers_back`. `crates/weir/tests/memory.rs`:
`long_fractions_can_be_indexed_found_and_deleted_like_other_values`.

**Cost.** The formats of the store, the log and the protocol changed: besides the above, a key has the digits after a number's first 40 in pairs. Such a number is spelled even if no index has it,
is converted when it is read for arithmetic or printing, and counts twice in memory.
