# A line opened by its reactance got every snapshot refused

`open-line-with-charging-refuses-snapshot`. A model tester of the solver's answers found it. It was never released.

**How it showed.** case14 with X = 9999 on one line, whose charging was left alone, was `diverged`.

**Cause.** A line's shift was inferred from its admittances, as the angle of `y_ft / y_tt`. The second includes the charging, and once that outweighs the series
admittance the angle is out by half a turn. The tests of a line's nose and of a right angle did so, and so did the starts from no load and of a bus that is lit again.

**Fix.** A line keeps its tap and shift, and all four read them. That takes 8 bytes for each line.

**Test.** `AnglesOfAnyNetwork.AreOrdinaryAcrossALineThatIsOpenedByItsReactance`.
