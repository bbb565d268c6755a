# Beyond loopback, traffic is encrypted by default

**The problem.** A packet capture between two nodes with a secret showed a row in the clear, on the link and on the SQL port. A missing secret needed `--insecure`, but this needed no word.

**Between nodes** the keys already come from the secret, so only the default changed. Loopback stays plain, since [221](221-nodes-prove-themselves.md) measured 52% more bytes for a first pass on 100 nodes, and nothing leaves the machine.

**For clients** a node needs a certificate. No cost was measured for any of these.

| | Set-up | Protects against |
|---|---|---|
| Refuse to start without `--tls-cert` | openssl comes first, and every existing node stops at its upgrade | all |
| An authority derived from the secret | One more command, and nodes must know each name that clients dial. `ring` derives only Ed25519 keys from a seed, which browsers refuse | all |
| A self-signed certificate, kept on disk | None. One more file that a full disk or a clone gets wrong | listeners; all, if each client pins each node |
| A self-signed certificate for each process | None | listeners; all, for SQL with `channel_binding=require` |

**The choice.** The last. The set-up is now a secret and nothing else, and `--tls-cert` is what it was.

- Our tools check certificates, so they would have refused every such node. They now accept the self-signed one, known by its name, where they would have accepted no TLS at all. An operator's certificate is still always checked.
- Monitors cannot check it either, so the three pages that need no password still answer plain HTTP. Anybody could fetch those anyway.
- `--plaintext` names the traffic, since a proxy that ends clients' TLS is no reason to open the links. `--insecure` keeps its one meaning.

**Test.** `test_traffic_beyond_loopback_is_encrypted_unless_the_operator_says_otherwise` in [test_security.py](../tests/clients/test_security.py) searches the packets for a row, and finds it only with `--plaintext`.
