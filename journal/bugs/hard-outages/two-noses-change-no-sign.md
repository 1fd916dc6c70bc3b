# Two noses change no sign

**How it showed.** In random network 732000023 with 250 more buses, the curve of `generator-155` turns at 0.982. A search then found a state at 0.853 pu, which was published as
not connected. The oracle's unloading put it on the lower branch, and at 85 buses more reactive power lowers the voltage.

**Wrong guess.** I took it for two noses between neighbouring weights. But 81 weights all gave one sign. The Jacobian's two least eigenvalues are −1.33 ± 0.56j. They crossed the
imaginary axis as a complex pair, so the determinant never vanished, and no number of [signs](../../decisions/base-case/five-signs-for-the-upper-branch.md) could see them.

**Fix.** A root at the end of an outage is also searched for an eigenvalue of J₀⁻¹J with a negative real part, by up to 48 powers of a Cayley transform. Over the whole island each power would be
an exchange. So it is done in parts, within the exchange that the signs already take, and one yes or no more crosses.

| Cut | Where the noses lie | What finds them |
|---|---|---|
| One area | Both in an area, with its X-nodes held | That area's own iteration |
| 4 to 6 areas | Both in the boundary system | The owner's iteration over the equivalents |
| 2 and 3 areas | One in each, so that the signs cancel | An area whose own sign differs between half and full load |

The areas' equivalents at t = 0.8 did not serve for the boundary, since an equivalent is not linear in t. Blending those at 0.5 and 1 does. I first compared with t = 0,
in both rules. That lost four sound roots in the kept cases 7820560 and 5214000, which resonate.

**Cost.** The third rule can turn down a sound root of an area that resonates with its X-nodes held. None of nearly 2,000 small random networks had such a root,
but a larger audit met one, 713009205. So where a single area's sign turns, the owner must also see a voltage under 0.95 pu. That is a rule of thumb, and no large audit has run on it. Base cases and the ends of curves
from an upper start do not take the test: no audit has shown such a root there, and it would add some twenty solves to each area's part in every snapshot.

**Test.** `ARootPastTwoNoses.IsNoAnswerInAnyCut`.
