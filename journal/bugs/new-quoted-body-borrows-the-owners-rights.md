# A role read hidden tables through a function beneath a plain view

**Status:** fixed

**Found by** an independent test of privileges, in three ways.

**How it showed.** A role made an overload of `lower` that read a hidden table, and a superuser's next edit of a function beneath a view called it. A reader's `search_path` turned one name of a body to another table that the body also named. The owner of a table renamed a column, so that a body's name fell through to an outer, hidden table. Each time the view showed the hidden rows. PostgreSQL gives `42501`.

**Cause.** A quoted body had the rights of the view's owner while it named the same *set of relations* as when the view was made. But its names are looked up again, and others can change what they mean within that set.

**Fix.** To compare whole plans would have ended the second and perhaps the third, but not the first. So a quoted body beneath a plain view or a default always has its caller's rights, as in PostgreSQL (`crates/sql/src/bind/local.rs`). A materialized view has its owner's there too.
The first version left out bodies that are not quoted, though a quoted one may call them. Another test planted such an overload.

**Cost.** A program of 0.2 that relied on the owner's rights gets `42501`. The changelog has the step. Unlike in PostgreSQL, so does a read that leaves out the function's column.

**Test.** `a_quoted_body_beneath_a_plain_view_has_its_readers_rights` in `crates/weir/tests/security.rs`.
