# Printing definitions

## The problem

A view keeps its text in the names of the day it was written, with a record of what each name meant. That is enough to bind it again, but `pg_get_viewdef` gave the same text out.
After `RENAME shown TO nick` and `RENAME mail TO shown`, a view of the public column was printed as a query of the private one, and a dump would have restored that.

The same fault had other forms: `*` after `ADD COLUMN`, a new column that captures a name or joins a `NATURAL JOIN`, a view's own list of columns, `nextval('s')` after a renaming,
a renamed label of an enum, and a time with no offset that was written in another zone. Checks and defaults were printed from their bound form and so followed renames,
but that form has internal function names, and constants with no type.

## Options

| | For | Against |
|---|---|---|
| Print the plan | Exact by construction | The plan is optimized and decorrelated, and has hidden columns for order. Nobody would know their view again, and each new operator needs a printer |
| Rewrite the kept text at each `ALTER` | Reading costs nothing | Each kind of change must find every definition, and the right text also depends on the reader's `search_path` |
| Edit the kept text when it is read | The text stays the user's own, and the cost falls on whoever reads the catalog | An edit can be wrong |

The third was built, with a check in place of trust: the edited text is bound under the reader's path, and is given out only if it comes to the same plan. The first two were not built.

The binder reports where each relation and each `*` is. Four styles are tried, from the tidiest: only the relations' names; each `*` written out; an alias list that gives the columns their old names; and a subquery for each relation.
A check or a default is first written as PostgreSQL would write it, since ORMs parse that. Its own words are edited only if that binds to something else.

## What failed

- **A subquery for every changed relation** is the simplest exact edit, but it hides the primary key, and `SELECT s.*, count(*) ... GROUP BY s.id` then fails. So it comes last.
- **Equal plans are too much to ask of that style.** The optimizer does not give one plan for all spellings. There the columns and the relations used must be equal, and the rest follows from each name seeing just what it saw before.
- **Finding the instants by one substitution.** `'2020-01-02'::date` was rewritten as an instant cast to a date, which has the same plan in the view's zone and another meaning elsewhere.
  A literal now counts as an instant only if two spellings of it, over a day apart, both leave the plan alone.

## What is left

If no text passes, the definition is NULL, and `pg_dump` stops with an error. A view with more than six strings that look like renamed labels, of which a later one is plain text, is such a case.
