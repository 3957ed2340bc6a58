# `weir migrate`, `backup` and `restore` refused `sslmode=verify-full`

**Status:** fixed

**How it showed.** The server's own hint advises that option, and the commands called it invalid. `sslmode=require` failed too, even with `--certs`. So a password alone could not connect to a cluster
with certificates, and each job that took a backup had to hold a certificate of full power. Nothing was sent unverified: with `--certs` the worker's certificate and name were checked.

**Cause.** The URL went to a driver that knows no such mode, and had been given no TLS of its own.

**Fix.** The commands take `sslmode` and `sslrootcert` out of the URL themselves. Under TLS they always verify the certificate and the name. A mode that demands TLS, with nothing to verify by, is refused.

**Test.** `crates/weir/tests/security.rs`: `commands_verify_the_worker_as_their_url_asks`.
