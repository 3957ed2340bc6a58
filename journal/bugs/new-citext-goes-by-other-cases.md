# A follower compared `citext` by other cases than its upstream

**Status:** fixed.

**Found by** a review of [the rule for collations](../collations-of-an-upstream.md).

**How it showed.** Beside a database in `C`, `mail = 'éA'` found `Éa`. If both were primary keys at the upstream, the second row replaced the first.

**Cause.** PostgreSQL lowers both values by its database's default collation. Weir's values compare, hash and make keys by Unicode's simple cases. The applier took the upstream's word that a new key was free.

**Fix.** A statement that names a table from a database in `C` or `POSIX`, or one whose cases Weir lacks (ICU's, `PG_UNICODE_FAST` and the Turkic locales), may not compare `citext`, unless `C` has been asked for. A key over it holds up the cutover.
Wherever the cases may differ, under ICU too, each new primary key is looked up, and a copy goes through the shards, which find duplicates. So such a pair stops its table.

| Also argued | Why not |
|---|---|
| Hold such a column as text | It would lose its type for good, even for a user who has only ASCII, and casts to `citext` would still differ |
| A second kind of value, with ASCII's cases | It would be exact for `C`, but needs a new format for keys and a rewrite of every such index |
| Answer under ICU, so that lookups by e-mail address work without asking for `C` | The first fix did. But ICU lowers `İ` to two characters, and a `Σ` that ends a word to `ς`, so `name = 'ipek'` found `İpek` here and not there. `lower` is refused under ICU for the same reason |

**What it left** has since been fixed: [the newest capitals](22.13-text-had-other-bytes-and-cases.md), and [a row that 0.3 replaced](22.5-replaced-row-stayed-missing.md).

**Test.** `crates/weir/tests/upstream/collations/citext.rs`.
