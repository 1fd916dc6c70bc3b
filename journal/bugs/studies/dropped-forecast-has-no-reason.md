# A forecast that every replica had dropped gave no reason

Bug `dropped-forecast-has-no-reason`, left from `wrong-clock-at-the-hub-erases-forecasts`, which a model tester of the
core found.

**How it showed.** Most clocks were hours ahead for a while. Afterwards a study for that time waited five minutes, and
ended as `late`.

**Cause.** A replica that has dropped a forecast early leaves the study to its siblings, and so did each of them.

**Fix.** It asks them. If all have dropped it, the study fails at once as `forecast_dropped`, and names the center.

**Test.** `OneEnd.NamesAForecastThatEveryReplicaHasDropped`.
