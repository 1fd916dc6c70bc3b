# A forecast was read by a later model

`old-forecast-takes-a-later-model`, found by a model tester of the views.

**How it showed.** Under protocol 8, 70 MW went to the wrong load after a new model was first used with readings older
than the forecast.

**Cause.** The forecast's model was stored only under protocol 9, and otherwise guessed from the times of measurement.

**Fix.** It is always stored, in a title row that 0.7.0 skips. That replaces the form of protocol 9.

**Cost and limits.** A replica of 0.7.0 takes a repeat of such a forecast, with the same rank, for overtaken. Still open
for a forecast that 0.7.0 took: its note has only a time, and the ledger records no time of a registration or
publication. Both orders of events leave the same records, and mean different loads. Refusing both would fail every
forecast by number that was rightly given after a new model.

**Test.** `tests/study/test_forecasts_before_protocol_9.py`.
