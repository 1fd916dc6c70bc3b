# Some fields that only steer a solve still cross

Open bug `steering-fields-cross-in-every-snapshot`, from the project's own audit and a model tester's review of privacy.
All of these fields stand in `docs/privacy.md`, but are neither an equivalent nor a tie quantity.

| Field | State |
|---|---|
| `SlackRange` | [Coarse](slack-range-gives-away-a-unit.md), and close only near its end |
| `Jacobian.id` | [A hash of just what is sent](../fast-path/wrong-outage-after-a-kill-among-unlike-processors.md) |
| `reference_turn_by_slack` | [Gone](../fast-path/outage-angles-out-by-four-tolerances.md), for a power of two |
| `no_load_angles` | Cured. The conductor asks for them when it comes to the start from no load, which costs such a base case one exchange |
| `allowed_part`, `nose` | Rounded up, to 24 and 16 bits. The area judges a step by the rounded part too, so a step that was cut to fit is taken. With 16 bits for `allowed_part`, 3,000 small random networks gave the same verdicts, but a collapse of the kept case 9434 became a `shortfall`. So it keeps the 1e-7 to which steps are told apart. `Traffic.PlacesALimitOrANoseInFewBits` holds both, and fails on both without the rounding |
| `sag` | Now sent only at a root. It must remain there: two roots are ranked by the deepest sag of any area, which no one area knows, and they may differ at no X-node |
| `stored_voltages` | Must remain. They are voltages at the ties' ends, and since [no earlier snapshot may choose the root](../base-case/earlier-snapshot-still-chooses-the-root.md) every base case starts from them. I had taken them for a rare start |
| `is_small`, `is_modest`, `has_series_capacitor` | Open. Each is already the area's own decision, in one bit, on which method the island can afford or needs |

The last three could be asked for at the first hard outage, but nearly every snapshot has one, and they do not change from one snapshot to the next.
One method for all networks would need none of them. It would be the small networks' lockstep, which the large studies cannot afford within the deadline.

The tests are in `tests/privacy/test_single_fields.py`. The one on `no_load_angles` failed, as expected, until the cure.
