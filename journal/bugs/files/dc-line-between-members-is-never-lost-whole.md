# No center studies the loss of a whole DC line between members

`dc-line-between-members-is-never-lost-whole`. It is what the fix of `dc-line-between-members-is-lost-at-one-end-only`
left, which a model tester of the part "connectors" found. Each center studied `NAME at this end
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

## Fix

The end stays a unit, marked `dc_end`, and its name is a boundary on the card, so charters keep their form. Registration
puts a paired DC terminal of no power beside it. The solver already loses both ends of such a line, and now takes each
end's unit with it. Nothing is compared, the flow is still a reading, and a list may still name the `generator`.

## Cost

Existing federations need an amendment, and the line's name is public. An import without `--watch` has no charter, so
its outage keeps the ID `NAME at this end only` though it takes both. CGMES's DC boundary points stay fixed injections.

## Test

`tests/importer/test_dc_lines_between_members.py` compares the flows with the whole file's. It replaces a test that only
looked for the outage's ID in an import without a federation.
