# The speed of 0.9.0

> The release beside 0.8.0 and the first version, on the known studies and on five that nothing was tuned to.

## The seeds

The five fresh strained studies have the seeds 770101 to 770105. They were named here before any of them was drawn.
