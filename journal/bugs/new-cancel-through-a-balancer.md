# A cancel request did nothing at another worker

**Status:** fixed

**Found by** an independent test of the drivers. Behind a load balancer, most of psql's Ctrl-C and of drivers' timeouts stopped nothing, and the write committed later.

**Cause.** A cancel request is a new connection, and a worker looked for its pid only among its own sessions.

**Fix.** It passes the pid and the secret to the worker that the pid names, and closes the connection once that has answered.

**Cost.** A new request between workers, which is sent from format 5 on.

**Test.** `a_cancel_request_works_at_any_worker_and_only_with_its_secret` in `crates/weir/tests/sessions/drivers.rs`.
