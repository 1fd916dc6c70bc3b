# A retirement that never reaches a replica

Bug `retirement-never-reaches-a-replica`, which a model had noted as a lead. **Open.**

**How it shows.** `retire` reaches one sibling, which dies before any other replica has heard it. The others then take the old key. So does a
running replica that is cut off with the key's holder.

**Why it is not fixed.** Such a replica gets the very bytes that it would get had nothing been retired. To refuse them would stop every center that
starts, or is cut off, with one replica down. [A start already waits](retired-key-taken-until-the-news-arrives.md) for one other replica's word.
`retire` could fail unless it reaches more replicas, but that ends the key no sooner, and it already names those that it did not reach.

**Why short-lived certificates are not the default.** They only bound the time, so the same run shows the bug within it. They also need the
authority's key online in a service that `split` and `init` cannot set up, and a center without that service would stop every center's publishing
after three days.

**Test.** `tests/node/test_keys_and_tokens.py`, which is expected to fail.
