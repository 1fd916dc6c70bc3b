# Rounding passed the test of switching plants

Bug `fast-path-passes-a-narrow-turn`.

**How it showed.** In network 953021076 the fast path called `branch-46` connected, though its curve turns at 0.349, by 0.0105 pu. Two buses have a plant each, and between them are a shifter and the
lost link, which has no impedance. On the way both plants stand at limits, and nothing holds the voltage.

**Wrong guess.** I expected that the losses of the circulating flow took a plant to its limit unseen. But both plants were counted as switching, and the test of their d*Q*/d*V* passed them.

**Cause.** That test reads responses in single precision. A plant's output is an admittance times the difference of two steps, and across 1e7 pu one unit in the last place is 0.6 pu.
The form had 0.49 pu where the truth is negative. So the turn's width had nothing to do with it.

**Fix.** Each plant's own entry of the form is lowered by four times that rounding: of its own lines if it holds its voltage, and of the lost lines by the steps that it causes there.
That holds for the owner's plants and for those that other areas tell of. Beside a line of 1e-4 pu it is 0.005 pu.

**The audit** got two options. `--stiff-links` puts such links beside a third of the units, and `--open-ties` opens a quarter of the ties at one end. In 1,200 plain and 3,000 narrow-range networks
with the first, and 1,000 with the second, they found:

| Network | Fault | Fix |
|---|---|---|
| 953200008 | `connected`, 0.003 pu from the curve's end. A neighbour's plant, across a series capacitor from the owner's, reaches its setpoint on the way. The guard for that held all X-nodes together, and another stiff tie then shielded the owner's plant | Each X-node near a capacitor is also held alone |
| 963202634 | [A neighbour's last plant](a-neighbours-last-plant-touches-a-limit.md) touches a limit | See there |
| 953100012 and four more | A tie is open at its owner's end, and charged from an unsolved island. Its loss was called solved | It is not studied, like any live element of such an island |
| 953100372 | A false collapse on the general path, also without the options | Not of the fast path |

With both options, 1,500 later networks had one fault, on the general path. In 955000171, `generator-3` is `connected` past a turn: [`link-passes-a-narrow-turn`](../hard-outages/link-passes-a-narrow-turn.md).
With `--stiff-links`, 6,000 narrow-range networks and 1,500 feeders had three more, of which the first was left open. None came from the speed work that followed.

| Network | Fault |
|---|---|
| 965005959 | The base case has a bus 0.012 pu out: `base-case-out-beside-ties-of-no-impedance` |
| Feeder 340248 | The general path passes a turn in `branch-10`, under the same bug's name |
| Feeder 341315 | The fast path's `branch-24` is 1.1e-4 pu out. In the base factors the lost tie took up a residual of 7e-6 pu, which in truth leaves through a long feeder. After the loss of a tie, a mismatch now counts as a pending flow, as it does after a switch |

**Tests.** In `test_verdicts_of_hard_outages.py`, by those seeds.
