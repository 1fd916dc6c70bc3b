# A forecast that 0.8.0 had confirmed failed every look-ahead

`stored-forecast-fails-studies-after-the-activation`. A model that tested 0.9.0 found it.

**How it showed.** Its remarks were numbers such as 104, and after the upgrade each study for that time ended as `bad_readings`.

**Cause.** A forecast is stored as text, and each study judged it again by the present rule on thousands commas.

**Fix.** Split and cut-off numbers are judged once, by `admit_forecast`. Stored text is read without those checks.

**Test.** `Forecast.ThatAnEarlierReleaseTookIsNotJudgedAgain`.
