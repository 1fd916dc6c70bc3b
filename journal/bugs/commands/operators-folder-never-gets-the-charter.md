# The operator's folder never learned an adopted charter

A model tester of the operator's tools found `operators-folder-never-gets-the-charter`. With each replica in a packed folder, `renew` and
`retire` refused for good after step 1 of a change of authority. `federate --amend` drafted a spent revision, and `pack` handed out the
old charter.

**Cause.** Only replicas wrote `federation.toml`. The tests ran them from the operator's own folder, which hid this.

**Fix.** A healthy replica answers `GET /v1/charter`. The commands that build on the charter ask all replicas at once, and save a
later revision. `retire` and `place` pass over the machine that they give up. Other commands ask only while a growth is
pending. `renew --authority` refuses if nobody answers and the last new authority may have been adopted, since it would
overwrite that one.

**Rejected.** Having `approve` save the draft. Only the last center to approve learns that it is adopted.

**Cost.** Those commands wait up to 3 s for a silent replica. If none answers they go by the file, as they must at the founding.

**Tests.** `tests/node/test_authorities.py`. `test_operators_commands.py` beside it follows the
guide with a folder for each machine, through two changes of authority, a retirement, a move and a growth, and over HTTPS with
one machine off.
