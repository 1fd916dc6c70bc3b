# A link rested on a small plant

**Problem.** With 201 plants of 0.1 MVAr in each area, 1090160179 `branch-16` was `connected` at an exact root that lies 2.2e-4 pu from the curve's end.

**Cause.** One link spanned the outage. One plant held its voltage at both ends, so the test of the limits took the level of the voltages for fixed. But that plant went from 97% of its range to 1%.
Plants of two other areas switched in opposite senses, which its own area sees only as a sum. I did not trace the oracle's way through its limit.

**Cure.** Where every plant of an area that holds at both ends moves by half of its range or more, those take part in the test as if they switched. An area with one firmer plant is tested as before.
That outage now takes 16 exchanges for 5. A wider allowance at the limits would have cured this seed only, and in every area.

**Left.** Causes that cancel could still take such a plant to a limit and back.
