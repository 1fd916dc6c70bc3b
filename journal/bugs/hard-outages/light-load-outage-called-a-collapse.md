# At light load, an outage that raises the voltages was called a collapse

Bug `light-load-outage-called-a-collapse`, found by a model tester of the solver's answers.

In `case39` at 61.5% load, with idle buses that make it modest, two outages were collapses at 0 and 0.04. Their curves do turn back, as a plant
reaches QMIN with the voltages rising, but ordinary states lie further down. Only small networks looked beyond a nose.

A network that does not [look beyond every nose](../controls/remote-plants-trip-called-a-collapse.md) now makes one relaxation from the base solution, if the
voltage that moves fastest at the nose is rising. I first gave it the central solver's attempts too. That took one collapse of `europe-13k` from 2 to 8 CPU-s
and changed no verdict. The relaxation costs it 11 exchanges.

Test: `NetworkOfAnySize.SolvesTheOutagesOfALightLoadThatRaiseTheVoltages`.
