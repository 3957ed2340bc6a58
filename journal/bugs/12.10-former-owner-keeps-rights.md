# 12.10 A former owner kept its rights, and three statements needed too little

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** What an owner had been granted outlasted `OWNER TO`. `ALTER DATABASE` and `ALTER SCHEMA ... OWNER TO`, and `ON CONFLICT (id) DO NOTHING`, needed less than in PostgreSQL.

**Cause.** Those steps were missing.

**Fix.** The grants go with the ownership. The three need `CREATEDB`, `CREATE` on the database, and `SELECT`.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_former_owner_keeps_nothing_and_statements_need_what_they_do_in_postgresql`.

**Cost.** A role with only `INSERT` must leave out the target of `ON CONFLICT`.
