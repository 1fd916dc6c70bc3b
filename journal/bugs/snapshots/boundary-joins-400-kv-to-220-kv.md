# A boundary joined 400 kV to 220 kV

`boundary-joins-400-kv-to-220-kv`. A model tester of the operator's tools found it.

**How it showed.** One owner registered a model with the boundary at 400 kV. The snapshot was published, with the
neighbour's buses at 1.19 pu.

**Cause.** Each half was converted to the charter's voltage before the halves were compared, so they always agreed.

**Fix.** A half also carries the voltage that its owner declares, and a fifth's difference is a `tie_disagreement`.
`federate --amend` moves the charter's voltage when both owners have left its level.

**Tried or weighed.** Comparing with the charter at registration would have refused two owners who change together, and
passed models that are stored already. The first try read the names from the reduced model, which has none.

**Cost.** 18 bytes for each named half in an outline, from protocol 9 on.

**Test.** `tests/cluster/test_named_models.py`.
