# Limits that are not bugs

> Which open bugs follow from the design, and how are they tested?

Eleven entries could have no cure, since the information that a cure needs does not exist where it is needed. As tests that
were expected to fail, they said only that something went wrong, and would have passed over something worse. Each now has a
row in [the guarantees](../../../docs/guarantees.md#where-they-are-not-kept), and a test of what does happen.

| Entry | The test now asks | A cure that was weighed |
|---|---|---|
| `start-waits-for-dead-machines` | Nobody answers meanwhile, and nothing is lost afterwards | A counter in trusted hardware, which no center has |
| `cut-off-center-cannot-refuse` | 503, and no outcome | |
| `unreached-leaver-serves-its-last-solution` | The age is true | A lease would end reads at every center that is merely cut off |
| `retirement-never-reaches-a-replica`, `browsers-trust-a-retired-key` | The key is still taken | Short-lived certificates exist, and bound both |
| `private-tie-limit-is-read-off` | Ten studies find it | Hiding `overloaded_ties` would hide a danger from the tie's other owner |
| `ends-of-studies-are-never-removed` | Under 1 KB stays | Dated keys would refuse those that clients send today |
| `base-case-takes-a-lower-legal-state` | The state is legal and upper, and the same in every cut | |
| `swapped-and-resized-rows-renew-an-alarm` | The overload stays in view | Names, which such a model lacks |
| `fast-clocks-at-most-replicas-drop-forecasts` | The study names the center | |
| `old-images-of-all-replicas-revive-a-token` | It works, and can be withdrawn again | Withdrawals in the ledger would tell other centers of them |
