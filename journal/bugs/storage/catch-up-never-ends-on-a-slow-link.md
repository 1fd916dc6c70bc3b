# Catching up never ended on a slow link

Bug `catch-up-never-ends-on-a-slow-link`, found by a model tester of the core's protocols.

**How it showed.** Two replicas lacked 23 MB from a sibling on 10 Mbit/s. It sent 119 MB in 100 s, neither became
healthy, and no center published.

**Cause.** A `get` had 10 s whatever its size, and a later reply was thrown away. The repeats had new call IDs and
queued behind the old replies, so they were late too. The write of a large model had the same 10 s.

**Fix.** The link tells whether long messages still wait for a sibling. While they do, the sender answers each repeat of
a `get` with a short word that the reply is coming, and that renews the caller's patience. Copying asks no second
sibling for a blob that is coming. A write goes on while its blobs are leaving, within the time that seals already had.

**Not chosen.** A wait computed from the size. The caller knows neither the size nor what is queued ahead, and a rate
low enough for every link would make a lost reply cost minutes on a fast one.

**Cost.** If a sibling dies while a blob is crossing, its copy waits 10 s before the other is asked. Readers still ask
both. On a slow link a large write may take over 10 s to fail.

**Tests.** `SlowLink.*`, for which the simulated network got a rate, and the test in `tests/ledger/test_catching_up.py`.
