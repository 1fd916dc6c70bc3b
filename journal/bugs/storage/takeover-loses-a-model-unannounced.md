# A takeover lost the center's model, and named only some solutions

Bug `takeover-loses-a-model-unannounced`. A model that tested 0.9.0 found it.

**How it showed.** The backup replica had the records after a cut, and was still copying files. The command named six solutions. Ten were lost,
and the newest model.

**Cause.** Missing files were named only if no solution was. A solution counted as held without its submission or model.

**Fix.** Each kind of lack is named by itself, models first, with the solutions that need them. `status` warns of a model whose file
is lost. See [the decision](../../decisions/storage/nothing-is-lost-needs-proof.md).

**Test.** `DryRun.NamesAModelWithoutItsFileAndTheSolutionsThatNeedIt` in `tests/round/site_takeover_test.cpp`.
