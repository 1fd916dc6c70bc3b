# No center studies the loss of a whole DC line between members

`dc-line-between-members-is-never-lost-whole`. It is what the fix of `dc-line-between-members-is-lost-at-one-end-only`
left, which a model tester of the part "connectors" found. **It is still open.** Each center studies `NAME at this end
only`.

## Cause

Only paired DC terminals are lost together, and an import knows neither the peer nor whether it is a member.

## What failed

The imported models of two centers were given paired terminals in place of their units, as a charter could arrange. With
a line of 200 MW:

| The neighbour's export | Outcome |
|---|---|
| 200 MW | Published, and the outage rightly puts 250 MW on the AC tie |
| 199.9 MW | Refused as `tie_disagreement` |
| 200 MW, imported as 0.7.0 does | Refused as `tie_disagreement` |

Two estimators, or two exports during a ramp, do not agree to 0.01 MW. So one outage would be gained, and whole
assessments of the federation lost. Each change of the flow would also register a model, and lists that name the end as
a `generator` would be refused. No center can imitate the loss alone, since the other converter stands at a place in the
neighbour's network that it must not know.

A cure needs a new kind of boundary in cards and charters, which couples two units' outages without comparing their
powers.

## Test

`test_one_of_its_owners_studies_the_loss_of_a_dc_line`, in `tests/importer/test_what_a_model_cannot_state.py`. It is
expected to fail.
