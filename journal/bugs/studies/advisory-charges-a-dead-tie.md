# An advisory study charged a tie to a dead bus

`advisory-charges-a-dead-tie`, found by the model that worked on the views.

**How it showed.** A random network's base flows were 0.15 MW out.

**Cause.** The stand-in called its end open, so the neighbour's half drew charging current.

**Fix.** A tie that was closed next door and in no island of the last solution stays dead.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
