# A token outlived its user's lockout

**Found by** an independent test of the clients.

**How it showed.** After `NOLOGIN`, a new password and the end of all listed sessions, an old Flight token still read and wrote.

**Cause.** A session without a connection is not listed, and its token was taken without a look at the user.

**Fix.** Such a token is a login: the user must still be able to connect with the same password. The console's tokens had the same gap.

**Test.** `test_a_token_is_as_good_as_its_password_once_its_connection_has_ended` in [test_flight.py](../../tests/clients/test_flight.py).

**Cost.** A client that returns waits for one call to the leader, and must log in again after a change of its password.
