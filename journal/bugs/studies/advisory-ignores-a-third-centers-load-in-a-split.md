# An advisory study kept a survivor that another center's load had changed

`advisory-ignores-a-third-centers-load-in-a-split`, found by the model that worked on the views.

**How it showed.** The asker's load rose, and a neighbour's outage still darkened it in the estimate.

**Cause.** The outage's owner allowed only for its own change of load.

**Fix.** The conductor says whether another present center has other inputs. The last survivor is not recalled then.

**Cost and limits.** Among three or more centers, a split that the absent load decides is `undetermined` for any fresh
snapshot.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
