# An estimate settled outages without the absent center's schemes

`estimate-ignores-the-absent-centers-scheme`. A model that tested 0.9.0 found it.

**How it showed.** A neighbour's relay left a line at 401 MVA of 300 once settled. With that neighbour absent, the stage was
`estimated` with no overload, which was listed as cleared.

**Cause.** A stand-in has no devices. The check against the latest solution went by a stage's key, and a settled stage has a
new key in every solve. So no settled stage was ever compared, and a missing comparison counted as a match.

**Fix.** [Settled stages are compared by their outage](../../decisions/snapshots/doubt-marks-findings.md), in voltages and in the flows that settling
moved. One that differs is `undetermined`, and lists the latest solution's findings. No advisory study says `cleared`.

**Test.** `test_a_stage_that_the_absent_centers_scheme_made_keeps_its_overload` and the two after it, in
`tests/study/test_findings_of_doubted_estimates.py`.
