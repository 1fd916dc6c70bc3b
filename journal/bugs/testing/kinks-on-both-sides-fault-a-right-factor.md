# Kinks on both sides faulted a right factor

A model that audited reliefs found a load's factor of -2.346e-5 pu per MW, where two studies 0.5 MW to either side gave -1.860e-5. It was in named network 100000011, for the voltage of bus 8 after `busbar-2`.

**The check was wrong.** We varied the step:

| Step, MW | Slope below, 1e-5 | Slope above | Central |
|--:|--:|--:|--:|
| 0.05 | -2.3464 | -2.3466 | -2.34647784 |
| 0.1 | -2.3463 | -2.3467 | -2.34647784 |
| 0.2 | -2.0533 | -2.3469 | -2.2001 |
| 0.5 | -1.8044 | -1.9148 | -1.8596 |
| 1 | -1.7211 | -1.7423 | -1.7317 |

The factor, -2.34647784e-5, is the derivative to nine digits. The voltage has a kink on each side within 0.5 MW. The check passes over a kink if the two sides' slopes differ, and here both had fallen alike.

**Fix.** A factor that misses the studies' slope is held against a step a tenth as long, with the same tolerance. A wrong factor misses both.

**Test.** `TIELINE_RELIEF_NETWORKS=11,1 pytest tests/study/test_reliefs_of_random_networks.py -k True-shared` showed it, and passes.
