# 13.18 Setups of TLS that libpq takes were refused

**Status:** fixed

**Found by** a review of the code.

**How it showed.** A certificate of version 1, one that is its own root, a host only in the common name, an escaped or empty `sslrootcert`, and
`prefer` against `hostnossl`.

**Cause.** rustls holds certificates to the rules of the web. The path was not decoded, and there was no second try.

**Fix.** The handshake is checked by the certificate's key alone. rustls still checks chains, except from a certificate of version 1 or one that is
its own root. Names are matched as libpq does. `prefer` and `allow` try again without TLS.

**Cost.** One more dependency, `x509-parser`.

**Test.** `crates/weir/tests/upstream/tls.rs`: `the_certificates_of_postgresqls_manual_are_taken_and_still_checked`.
