# Browsers trust a retired key

`browsers-trust-a-retired-key` is what is left of [a find](retired-key-gets-the-new-token.md) by a model tester of the operator's tools. It is open.

**Why no change to Tieline can end it.** A client that is not ours decides from its trust store, the chain that the thief shows, and the time.
`retire` changes none of them, and no replica takes part in that handshake. So the client must be given something new, or ask somebody, or the certificate must run out.

| Tried or weighed | Result |
|---|---|
| A revocation list inside `authority.pem`, the file that clients are given anyway | Tried against a server with the old key. curl and Python's `ssl` both ignore it, and connect. |
| The old certificate in that file, marked as rejected for servers | Tried. Both connect. |
| `curl --crlfile` | Tried. It refuses the list itself, since the authorities may not sign lists. That needs a new authority, which is the cure already. |
| A revocation address in the certificate | Not built. Certificates that exist have none, most clients do not ask, and those that do go on if the answer is blocked. |
| Certificates that last hours | Not built. The authority's key would be online, where it is stolen with the machine, and the old key still works for those hours. |

What works is the [change of authority](../../../docs/joining.md#keys), after which the client is given a new trust store.

**Test.** `tests/node/test_keys_and_tokens.py`, expected to fail.
