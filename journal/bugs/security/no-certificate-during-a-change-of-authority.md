# No certificate can be issued while a new authority awaits adoption

A model tester of the operator's tools gave it as a lead: between `renew --authority` and the amendment's adoption, `retire` and `place` refuse, and say why.

It is so by the code, and was left. A retirement is a newer certificate from an authority that the peers trust. They do not yet trust the new one, and `renew --authority` replaces the
old one's key, which may be the very thing that was lost. Retiring first always works while that key exists, and the guide's limits now say so.
