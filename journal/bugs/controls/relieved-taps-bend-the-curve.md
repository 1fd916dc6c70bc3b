# Relieved taps bent a settled stage's curve

**How it showed.** In a model of 3,124 buses, 133 taps ran away after one outage, and round 15 had no solution. Its margin was 0.0125, and its last state the base case. The promise checker's own solver,
which moves the outage and the ratios together, held to 0.99.

**Cause.** A round's path began with all ratios already moved, and cancelled them by injections at the buses. Many steps of a stiff transformer need tens of pu, and as constant powers those change
the Jacobian so much that the curve turned at once. Only taps on ties moved with the parameter.

**Cure.** Every tap moves with the parameter. Its four admittances each change in equal proportions, since a straight line between them would add a shunt of a quarter of the admittance times the
square of the ratio's change. The margin is now 0.997, and that outage's 16 solves take 235 exchanges for 567.

**Cost.** An area with a moved tap is built and factored anew at each point of a hard round. A shunt's step is still relieved: it is small, and is wrong only by its change with the voltage.
