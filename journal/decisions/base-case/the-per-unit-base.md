# The per-unit base

> What should tolerances be a share of, if not the file's base?

## The problem

The least impedance, 1e-7 pu, was on the file's base. On a base of 1 MVA two couplers of 2e-8 and 8e-8 pu both became 1e-7,
and showed 452 MW each where 723 and 181 flow. Every tolerance had the same fault.

## Options

| Option | Result |
|---|---|
| Keep the file's base, and scale only the floor | A transmission network on 1 MVA is solved to 10 W, and a feeder on 100 MVA to 1 kW |
| Always 100 MVA (commit `6fcbaee`) | `case533mt` is within 1.3e-5 pu. But `case118` scaled down to 424 kW had 6 outages over 1e-4 pu from the exact solution |
| A base from the ties' impedances, which are public already | Short cables make a 15 MW feeder look like a transmission network |
| **100 MVA, or the power of ten below it that suits the largest area** | Independent of the file. An area under 20 MW tells its order of magnitude |

The second was built first, on the guess that low-voltage networks did not matter. They are what pandapower exports, on 1 MVA,
and they would have become less exact than in 0.3.0.

The outlines propose a base and the combiner takes the largest, so there is no setting and no further exchange. The cut can
change the choice by a decade, which moves tolerances and nothing else.

The floor stays the same impedance in ohms down to 1e-8 pu of the working base. Below that, rounding in the flow of a link
would pass the tolerance of its buses.

A seal names the rules that it was solved by, and solutions of 0.3.0 are read on their file's base.
