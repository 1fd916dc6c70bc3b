# An unbroken curve was not connected

Two seeds looked like different faults, and had one cause: lockstep trusted the limit states of a rough state.

| Seed | What happened |
|---|---|
| 710000953, `branch-44` | The chain's end was 3e-5 pu from the curve by Newton's step, but that step took a plant past a limit. The legal state lay 0.003 pu away, and every step toward it was refused as too far off the curve |
| 831001611 with narrow ranges, `branch-7` | One plant had switched early. Before the curve had caught up with it, a second reached its limit, and the two together changed the determinant's sign |

In both situations lockstep now solves for the legal state at its present share, at most twice on a stretch, and goes on from there. The counts of an audit of 1,100 other
networks did not change.

**A third cause** gave seven of the closing audit's sixteen faults. A lost unit moves its plant's setpoint across that of another, behind a link of no impedance. The first switch is late by the band of
the limit rules, so the second lies at a slightly lower share. The search for a state halfway skipped that second point, set out from the illegal one before it, and spent 30 exchanges on each halving.
It now sets out from the last point of the curve that has not yet passed its share. All seven are connected, in 62 to 206 exchanges.

**No fault of this kind.** Large studies have more `undetermined` outages than in `7dbb7d4`: 19 in `continent-250k`, 4 in `faults-65k`, 3 in `strained-62k`, 2 in `members-120` and 1 in `europe-13k`.
All 29 have a whole chain, in two or three exchanges. But they alone, of about 490 hard outages, start with the other sign of the determinant, and keep it: the curve lies on the lower branch, as was
shown independently for the last four. The oracle's audit of the first 25 was given up after seven minutes, so whether an upper state lies elsewhere is not known.

**Three more causes** made lockstep lose a curve with no turn: a rough state at the wrong limits (713014116), a flat curve within the band of the limit rules (900000287), and a neighbour's angles that
the owner cannot see (feeder 32122). In a small network, a root that a search then finds is now linked to the chain by halving, with plain solves. That takes up to 150 exchanges, and its failure loses nothing.

**Two plants at once.** In 713012440, `branch-42`, two plants switch at one moment and feign a turn. Linking across that turn made a state `connected` that lies 6.8e-4 pu from the curve's end, so it was taken out.
A step ends where the first plant is 1e-6 pu past its setpoint, but every plant past half of that switched. Now only those switch whose own limit the step has reached.
`test_a_curve_is_followed_where_two_plants_leave_their_setpoints_at_once` shows it.

**Still open.** In 421132588, `branch-12`, the chain is whole, but the five signs take both its ends for the lower branch, and the oracle does not.
The sign turns between the weights 0.003 and 0.01, so J₀ is all but singular there. Starting at a later weight would pass it, but an island in which little or no voltage is held needs the weight 0.
Detuning J₀ by 0.07% passes it, but also passes `busbar-29` of kept case 311718, which has the same signs, and which the oracle calls lower.

Three outages of `root-beside-a-resonance.m` have whole chains too, from a start whose signs turn twice. [Loading from nothing](../base-case/sound-root-beside-a-resonance-is-refused.md) vouches for their base case, but an outage has no such start.

**Three more,** from run 5 of the closing audit: 915011250, 915021714 and 915025184. Each had the right state, and only lacked the mark `connected`. In the two that were traced, lockstep arrived, but the chain
ended at a rough state with the wrong limits, from which no link led on. Linking by halving now also follows a lockstep that has arrived, and first drops states that are over 1e-5 pu off the curve. That cures all three.
`test_the_state_at_the_end_of_an_unbroken_curve_is_connected` shows it.

**Still open,** from run 6: 916009216, `branch-19`, and 926002389 with narrow ranges, `branch-20`. Both have the right state. Two plants switch within 0.0002 of the outage, and lockstep takes them in the wrong order, which feigns a turn.
In the second the voltages move by 0.002 pu per outage, so the band of the limit rules alone delays a switch by 0.0005. Linking by halving across such a turn was tried, and cured neither: in the second, the links just after the two switches
fail the test of the limits however short they are, and in the first no state halfway is found. A cure would have to order the switches with no band, which areas cannot tell each other today.

**Since.** 926002389 is connected, after [changes to the links and to linking by halving](connected-state-is-not-the-curves-end.md). Which of them did it was not traced, and 916009216 stays open.

**Still open, among 201 small plants:** `generator-1` of 1090160090 and of 1090160145. Both have the right state. In the first, the links fail the test of the limits at a share of 0.6165, however short they are,
where the oracle shows no turn. Offering the chain the root as a state past a handover changed nothing. The second loses its curve at 0.38, and was not traced.
