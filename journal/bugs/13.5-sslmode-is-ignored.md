# 13.5 Connection strings that asked for TLS connected without it

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** `sslmode = require`, with spaces, followed a server that had no TLS. So did a newline before it, or `?` in a URL's password.

**Cause.** One parser took out `sslmode`, and the driver's read the rest. They split the string differently, and the second one's mode was never read.

**Fix.** One parser with libpq's grammar gives all options, for the commands' `--url` too. Whoever obeys an option takes it out, and any that is left
is refused. `--follow` reads libpq's variables about security, and `require` verifies if `~/.postgresql/root.crt` exists.

**Cost.** Options that were accepted and ignored, such as `keepalives_idle`, are now refused.

**Test.** `crates/weir/tests/upstream/tls.rs`: `no_spelling_of_sslmode_is_passed_over`.
