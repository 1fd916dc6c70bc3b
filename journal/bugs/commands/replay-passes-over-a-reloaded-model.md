# replay passed over a model that was loaded again

`replay-passes-over-a-reloaded-model`, from the list of known bugs, where a model's reading of the documents put it.

**How it showed.** A model that `up` had replaced, and that `submit --model` then loaded again, was not the one solved.

**Cause and fix.** Those of [the withdrawn model](replay-solves-a-withdrawn-model.md).

**Test.** `test_a_model_that_up_replaced_can_be_loaded_again`.
