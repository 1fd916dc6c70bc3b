# A huge reference angle made outages unreadable

`huge-angle-makes-outages-unreadable`. A model tester saw it once, as a lead, while reading outages of damaged models.

**How it showed.** With a VA of 1e20 at the reference bus, every bus was published at 1e20 degrees, and the state after
an outage got 500 at the reference's center. A VA of 1e9 there, or of 1e20 at another bus, did no harm.

**Cause.** The reference's angle is added to every other, which rounds their differences away. A read takes the rotation
off again, and does not get back the angle that it was solved at.

**Fix.** The reader reduces an angle beyond a million degrees to one turn, which is the same phasor. Refusing it was the
first thought, but a bus that never becomes the reference works with any angle. A model that is stored already keeps
its angle until it is loaded again.

**Cost.** Such a model gets a new version when it is next loaded.

**Test.** `tests/solver/test_accuracy.py`.
