# Collations and types of an upstream

**Problem.** Weir orders text by code point, and most PostgreSQL databases are in a locale such as `en_US`. A follower of one [gave other rows](bugs/16.3-followed-text-sorts-differently.md) for `ORDER BY`, `<` and `min`, with no error. A type that Weir lacks became `text`, so the `max` of some `money` was `$9.00` and not `$100.00`.

All options but the chosen ones were argued, and not built.

## Whether to order as the upstream does

| Option | Verdict |
|---|---|
| Link ICU, and call the C library | The order must be that of the upstream's own version of either, on every worker and for as long as an index lasts. Nothing tells Weir when that is so |
| Refuse the subscription | Most reads never order text. One `money` column would cost a user all the rest |
| Fail at run time, for values whose order could differ | Nearly any two strings could. For cases it would work, but a view or an index would then fail on the day that somebody signs up as `İpek` |
| **Mark the columns, and refuse in the binder** | Chosen |

## Where the rule is

The binder already derived collation `C` through expressions, by keeping the strongest of a call's operands. It now keeps the operands, and judges each node of the syntax once it is bound (`sql/src/bind/foreign.rs`).
The strongest was not enough: PostgreSQL compares `(a COLLATE "C", b) < (x, y)` field by field, and each end of a `BETWEEN` by itself.

A lacking type is denied by default. A short list of constructs pass its text along, and all else is refused. `coalesce(price, '0')` looks harmless, but the upstream prints `$0.00`.

Marking columns missed the commonest case after plain names: `ORDER BY data ->> 'name'`. That text comes from no column of text, so it has the database's default, as literals and casts do, and as the strings inside a `jsonb` do.

| Whose default | Verdict |
|---|---|
| That of Weir's database, once it has a subscription | It would refuse queries of Weir's own tables, and psql's |
| Carried by each value from its column | `CASE id WHEN 1 THEN 'a' ELSE 'B' END` and `lower($1)` come from no column |
| **That of the tables which the statement names** | Chosen. A statement that names one only after it has used the default is bound twice |

This also mended followers of a database in `C`. There `lower(email) = lower($1)` took ASCII's cases on the left and Unicode's on the right, and so missed its own row.

ICU's `lower` and `upper` are Unicode's full mappings, which Rust has. We did not add them: an index on `lower(email)` would then have to change with the marks, and ICU's classes and `initcap` would be refused all the same. The C library's locales have Weir's cases, but for the Turkic ones, so their followers lose only the order.

## Stored views

A view that orders marked text keeps its definition, and gets a plan that fails. The binder does that itself for any stored text, where it refuses a new one. Were it an error there too, such a view would stand in the way of each later `ALTER TABLE` at the upstream, and stop its table.
The view's columns still count as read, so none can be dropped from under it.

## The cutover

We first meant to refuse it unless the user gave the collations up. But a backup also makes plain tables of followed ones, and cannot ask. So the marks belong to the table, and stay until someone asks for `C`. A cutover then changes no answer, and needs no new word.

## Upgrades

Release 0.3 did not record locales, and marks need format 4. The applier records each locale as soon as it runs, and makes the marks when the format is raised. Neither takes a copy. If the upstream is away, all text is marked until it is back.
A backup of 0.3 has no trace of its subscription, so its tables restore unmarked.

**Cost.** An application that orders such text is refused from the raise until `ALTER SUBSCRIPTION`, which needs that format too. A materialized view that was refused meanwhile has lost its indexes, and builds them again.

`citext` goes by the cases of the default collation, whatever its own. It is [refused where any letters differ](bugs/new-citext-goes-by-other-cases.md).
