# The tools believed any server

**How it showed.** Unless told to insist on TLS, the tools took a self-signed certificate or none, and gave their password in the clear to a server that asked for it.

Found by: a review of the promises.

**Cause.** A node has no certificate that could be checked by default, and nothing else proved it.

**Fix.** With a password, no stated `sslmode` and a host beyond loopback, they need TLS, and then either SCRAM bound to the channel or a certificate that an authority vouches for. Checking only the self-signed case would have been useless, since an impostor can offer no TLS. The price: a cluster without TLS now needs `sslmode=prefer`. An impostor still gets one SCRAM proof, against which it can try passwords.

**Test.** `a_server_that_proves_nothing_gets_no_password` in [impostors.rs](../../tests/impostors.rs).
