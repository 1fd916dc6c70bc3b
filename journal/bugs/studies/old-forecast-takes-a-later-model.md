# A forecast was read by a later model

`old-forecast-takes-a-later-model`, found by a model tester of the views.

**How it showed.** Under protocol 8, 70 MW went to the wrong load after a new model was first used with readings older
than the forecast.

**Cause.** The forecast's model was stored only under protocol 9, and otherwise guessed from the times of measurement.

**Fix.** It is always stored, in a title row that 0.7.0 skips. That replaces the form of protocol 9.

**Cost and limits.** A replica of 0.7.0 takes a repeat of such a forecast, with the same rank, for overtaken.

**A forecast that 0.7.0 took** has only a time, and the ledger records no time of a publication. Both orders of events
leave the same records, and mean different loads. So its rows are also read by each model of the 256 solutions before
the guessed one. If one takes them for other equipment, or is gone, the study fails as `bad_readings` and asks for the
forecast again. That also refuses one that was rightly given by number just after rows had shifted. A backlog of over
256 solutions, all measured before the forecast and published after it, would still mislead.

**Test.** `tests/study/test_forecasts_before_protocol_9.py`.

**Second reading,** by a model that did not write the fix. The old test demanded one of two meanings from the same
records, which no program can give for both. The new one demands the refusal, its advice, and the right flows once the
forecast is given again. The plain order of events must still give the right flows at once.
