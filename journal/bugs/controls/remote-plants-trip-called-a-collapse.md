# The trip of a remote plant was called a collapse

Bug `remote-plants-trip-called-a-collapse`, found by a model tester of the solver's answers.

## How it showed

A plant sends 800 MW over two long lines. Its trip leaves an idle line at 1.04 pu, yet it was a `collapse` at 0.953, with a last state at 0.06 pu.
Small networks solved it, unless the list was long.

## The cause

The curve starts with the plant replaced by its fixed output. Beyond about 60 degrees that puts its bus on the lower branch, and the curve runs
down to 0 pu. A sound root was sought after a collapse only if no plant held a voltage.

## The fix

| Network | A sound root is sought, by relaxation and as a central solver would |
|---|---|
| Small | Beyond every nose, [whatever the list](../hard-outages/collapse-though-a-solution-lies-beyond.md) |
| Modest, with a series capacitor | Beyond every nose |
| Any other | If the last state is one that no grid could run at, or if at the start a bus of the owner falls when reactive power is fed in. That test needs no exchange |

One relaxation before every collapse of a large network was not built. It takes 11 exchanges in which every area is factored, where the 37 collapses
of `strained-62k` take 57 in all.

## Cost

A collapse of a modest network with a series capacitor takes up to 80 more exchanges. One collapse of `continent-250k` meets the test, runs into the bound on an outage's work, and is now `undetermined`.

## Test

`NetworkOfAnySize.SolvesTheTripOfARemotePlant`.
