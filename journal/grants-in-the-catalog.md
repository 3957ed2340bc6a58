# Grants in the catalog

**Problem.** Every statement must be checked against its role's grants, prepared ones after a `REVOKE` included. But a read of a held key
does very little, and bindings are shared by all of a worker's sessions. Everything below was argued; nothing was timed.

**Where to check.**

- *At each execution*, as PostgreSQL does. Simple, but it adds a lookup for each relation to the path that matters most.
- *A binding for each role.* No check at execution, but the cache multiplies by the number of roles.
- *When a session takes a binding.* Chosen. The binder records what a statement needs, whoever runs it. Roles are part of the catalog, and a read
  already compares its binding's catalog with the current one by pointer. So a `REVOKE` sends every statement back through the one function
  that checks, and the path of a hit did not change by a line.

Two kinds of statement escape that argument, and are checked against the latest catalog each time: those in a transaction, which keeps its
catalog, and DDL and `ALTER SYSTEM`, which are never bound again. The price of the choice is that a `GRANT` rebinds every statement, as any DDL does,
and waits for a running migration that changes the same role.

**The first password.** A flag would show in `ps`; a file or a variable on every node would have to agree with the catalog for ever after; a generated
password has to be printed somewhere. But whoever holds the operator's certificate can already submit anything to the log. So that certificate
logs in as `weir`, and psql's `\password` does the rest without sending the password.

**SCRAM.** pgwire's server side is tied to its own connection loop, which Weir does not use, and postgres-protocol has only the client's side. The
exchange is written here over ring's primitives, and tested against the RFC's example, libpq and the Rust driver. A salt is a hash of the role, the
log's time and the catalog's version rather than random, because DDL is a pure function that may be applied many times.

**A welcome byte.** In TLS 1.3 a caller's handshake ends before its certificate has been judged. A refusal would then arrive as a lost connection, which
for a write means "outcome unknown". So a node sends one byte after accepting, and the caller sends nothing before it. It costs a round trip for each connection.
