# Listing a switch changed the base case's start

Bug `listed-switch-changes-the-start`, found by [the audit of named models](../../decisions/testing/auditing-named-models.md).

**How it showed.** Nodes of one bus had stored angles 2 degrees apart, as when a model is saved with a coupler open. Seed 100000251 was then refused as `diverged`, but only with its switches listed as outages.
In islands with no reference, listing also turned all angles. So it did between two references of equal rank.

**Cause.** A listed switch stays a branch of 1e-7 pu, and each piece started at its own stored voltage. References went by the order of the pieces.

**Fix.** The pieces of a bus start where the whole bus would, and equal references go by the order of the true buses.

**Tests.** `StoredAnglesDifferAcrossSwitches/RandomNamedModels.*` and `Switches.ListingOneKeepsTheOrderOfEqualReferences`.
