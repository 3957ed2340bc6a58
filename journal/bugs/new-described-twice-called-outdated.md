# A statement that was described along with its portal did not follow a migration

**Status:** fixed

**How it showed.** A client sent Parse, Describe of the statement, Bind, Describe of the portal and Execute in one go, beside `ADD COLUMN`. It got `0A000`, "cached plan must not change result type", though it had been told nothing yet.

**Cause.** Only one Describe could be held back. The second gave both answers, and fixed the columns.

**Fix.** Both are held back until the statement has run (`postgres/src/tentative.rs`).

**Test.** `crates/weir/tests/sessions/bindings.rs`: `so_does_one_whose_portal_is_described_as_well`.
