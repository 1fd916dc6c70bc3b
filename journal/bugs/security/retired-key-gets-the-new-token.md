# The commands sent the new token to a retired key

A model tester of the operator's tools found `retired-key-gets-the-new-token`. After `retire` and `renew --tokens`, a server with the old key
listened at the replica's address, and `status` sent it the new admin token.

**Cause.** The commands and the Python client checked the authority alone.

**Fix.** Both compare the certificate that they are shown with the newer ones that they know, between the handshake and the
request. They know `keys/retirements.pem`, which `retire`, `place` and `renew --tokens` write and `pack` passes on, and the
`peers.pem` files of the replicas on their machine.

**Rejected.**

- Refusing whatever is older than `keys/replica-I.pem`, as the tester proposed. After a plain `renew` that is every replica,
  until it restarts. `renew --tokens` is the right moment: a replica reads its certificate and its tokens together, so one
  with an older certificate would not take the new token anyway.
- Reading `retirements.pem` for each connection in Python. A program that still has the old token would then refuse the very
  replicas that still take it.
- A revocation list. It names serial numbers, and the folder has forgotten those of earlier certificates.

**Cost.** One more file to hand out with the tokens, and no resumed TLS sessions. Browsers and other clients are as before.

**Test.** `tests/node/test_keys_and_tokens.py`, for both clients, with the keys that must still be trusted.
