# No certificate can be issued while a new authority awaits adoption

A model tester of the operator's tools gave it as a lead: between `renew --authority` and the amendment's adoption, `retire` and `place` refuse, and say why.

It was so by the code. A retirement is a newer certificate from an authority that the peers trust. They do not yet trust the new one, and `renew --authority` replaces the
old one's key, which may be the very thing that was lost.

Since 0.8.0 that key is kept as `former-authority.key`, if it is still there, and `retire` signs with it until the adoption.
`place` still waits. The test is in `tests/node/test_authorities.py`.
