# Descending beyond the turn

> Which one search must fail before an outage is a `collapse`, so that the borders do not choose the verdict?
