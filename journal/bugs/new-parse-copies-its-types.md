# A Parse of several statements took gigabytes

**Status:** fixed

**How it showed.** One Parse of 340 KB, with 20,000 statements and 65,535 types of parameters, took a worker of 1 GiB past 2 GiB. It needs no grant.

**Cause.** Each statement got its own copy of the types, before the Parse was refused for having more than one.

**Fix.** Only a lone statement gets them.

**Test.** `crates/weir/tests/sessions/harm.rs`: `the_types_of_a_parse_are_not_kept_for_each_of_its_statements`.

**Cost.** None.
