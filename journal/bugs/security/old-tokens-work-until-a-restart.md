# Old tokens worked until a restart

`old-tokens-work-until-a-restart` is K68 in the model testers' list of the limits that the documents admitted. Only a restart of every
replica ended a stolen token, and only a restart began a new one.

**Cause.** The token files were read once.

**The conflict.** The first test demanded 401 within seconds of a plain `renew --tokens`. But the released procedure has programs keep the
old token after that command, and [switching all replicas at once](amendment-switches-all-tokens-at-once.md) was itself a bug: the
exporter gets 401, and the snapshot is refused for every center. No single step can do both, so there are two, and the test now takes both.

**Fix.** A replica reads its token files twice a second, and takes just what its folder has. `renew --tokens` puts the old tokens'
digests in `outgoing.token`, which the guide's `keys/*.token` already copies, so old and new work side by side, and `status` warns.
`--drop-old-tokens` empties that file; with `--tokens` it shuts out a thief in one step. A file that is replaced by hand ends its old token at once.
An event stream ends with its token, which no restart is now there to see to. A replica honours only outgoing tokens that this process once had, so
the released procedure of restarts still ends them. A file that cannot be read changes nothing, and is a warning.

**Rejected.** Ending the old tokens after some time, or at the first use of a new one: either locks out a second exporter at a moment that
nobody chose. Ending only the admin token at once: a program may submit with it.

**Cost.** One thread, and twelve small reads a second. A plain `renew --tokens` still leaves the old tokens good, until the second step.

**Test.** `tests/node/test_keys_and_tokens.py`.
