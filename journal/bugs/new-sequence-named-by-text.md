# `DEFAULT nextval('s'::text)` followed a rename of the sequence

**Status:** fixed

**How it showed.** The sequence was renamed and another took its name. The default went on drawing from the first. PostgreSQL looks up a name that is given as `text` each time, and so draws from the second.

**Cause.** Any constant name was resolved when the default was made.

**Fix.** A definition can only hold the object, so a cast from `text` to `regclass` or `regnamespace` there gets `0A000`, as one of a computed name already did. `nextval('s')` and one-off statements are as before.
A definition from an older backup keeps its object, and can still be typed again when its table changes.

**Test.** `crates/sql/tests/sql/definitions.rs`: `a_default_cannot_ask_for_a_sequence_to_be_looked_up_each_time` and `such_a_default_from_an_older_backup_does_not_keep_its_column_from_changing`.

**Cost.** A schema that is written as before PostgreSQL 8.1 must lose that cast.
