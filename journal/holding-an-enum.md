# How an enum is held

Most schemas that ORMs generate have an enum. Its order is that of its declaration, labels are added in the middle and renamed, and none of that may rewrite a table.
A `Value` does not know its type, and keys compare as bytes, so whatever is stored must sort by itself.

| Held as | Order | `ADD VALUE ... BEFORE` | `RENAME VALUE` |
|---|---|---|---|
| The label | wrong in every index | free | rewrites the rows |
| Its place in the list | right | rewrites the rows | free |
| An id, as in PostgreSQL | needs the catalog in each comparison, in the store too | free | free |
| **A rank, with gaps** | right | free, until a gap is used up | free |

Ranks begin 2^40 apart. Halving a gap would allow 40 labels before the same last one, which is how a list of statuses grows. So a new rank is an eighth of the way from its newer
neighbour, which allows about 200 in a row and 13 in the worst order. A decimal rank would never run out, but is slower to pack and compare. These options were argued, not timed.

## Where the labels are

The binder casts results to labels and parameters from them, so the protocol sees text with the enum's oid. A prepared statement thus keeps its types when the labels change,
and a cached answer cannot outlive a rename, since the labels are part of its plan.

The first draft gave a column's type no labels at all, so that `ADD VALUE` changed no table. Messages such as `Key (mood)=(1099511627776)` would then have shown ranks. Now every type has the labels,
and equality ignores them unless a cast has pinned them.

A definition is kept as text, in which `'sad'` may since have been renamed, or given to another label. So it records the labels of its day in order of age, as it does for columns, and its literals are read by those.

## Other values that had to sort as bytes

- An `inet` is its family, network, mask length and address, in that order. That is PostgreSQL's order with no code for comparing.
- An array of several dimensions is an array of arrays. Comparing those level by level is wrong: PostgreSQL compares all elements first, and shapes only on a tie. So the key has the shape last.
- A record was to be an array too, but `unnest` and `= ANY` could then not tell an array of records from one of two dimensions. It has a variant of its own.
  The rows of a write in `WITH` were passed as arrays of columns, and would have been flattened as well, so those have their own table function.
