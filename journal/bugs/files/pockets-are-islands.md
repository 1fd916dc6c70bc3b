# A pocket is an island, and an outsider has no size

`pocket-of-two-members-is-dark` and `pocket-without-load-goes-dark`, after [three earlier cures](pocket-fed-by-an-outsider-is-dark.md).

**How they showed.** 50 MW that a non-member fed through one member to another were published as dark. And a solar farm on two ties went dark
with the first, so the second's overload was missed.

**Cause.** Being a pocket is a property of an island, but one center judged it from its own part, and gave up at a tie to a member. And the unit
that stands for the outsider has an endless PMAX, so the bare far end of a lost tie was as good a main part as the farm.

**The rule.** What a part has to run on is a `Supply`, and supplies add up. `Supply::feeders` says of a whole island which outsiders feed it. The
topology step puts an outsider that is off behind each tie that might, and whoever sees the whole island starts them: that step if no member is
tied to it, and otherwise the base case's driver, as one more of its terms. Between equal loads, an outsider claims only what it feeds.

| Option | Against |
|---|---|
| Outsiders feed every part that cannot run itself | A load that a member feeds would draw on a non-member whose flow is known |
| Every outline states its pieces' surplus and infeed | Two numbers of the interior in each snapshot, for a rare state |
| Across members, only a stated voltage counts | CGMES and UCTE boundaries have none, so their pockets would stay dark |
| Across members, any infeed counts | A 5 MW solar farm would light a neighbour's 50 MW again, as in `solar-outsider-feeds-a-pocket` |
| Flags in the outline, and the numbers on demand | Two more exchanges, only for a pocket that flows alone show to be fed. Chosen |

Only the last was built. A piece that runs itself sends nothing more, and a snapshot without such a pocket has no further exchange.

**Found on the way.** The far bus took its angle from the snapshot's flow, but the solver reads a reference's angle from the model. In a
pocket of two members no state after a line's outage could be read back. By reading, one in a single center had its angles turned once the flow had
changed. The bus now keeps the stored angle of the tie's own end.

**Estimates.** A stand-in's units are made up. If its island was fed in the last solution, it declares itself an outsider with a voltage. A present
center's outsiders that have only a flow then keep that flow.

**Tests.** `tests/importer/test_pockets_between_members.py` holds each kind of pocket against the same network in one center, with its outages, `verify` and both estimates.
A throwaway run did the same for 40 drawn networks of three to five buses, cut at random, with outsiders on both sides, open ties, both kinds of slack and `--settle`. All agreed.
