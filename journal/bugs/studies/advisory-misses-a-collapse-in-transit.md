# An estimate missed collapses, and withheld the violations that it had found

`advisory-misses-a-collapse-in-transit`. [The cure before](estimates-that-lean-on-a-stand-in.md) left it open.

**How we looked.** We had the replicas write each state's voltages and angles at the absent center's ties, and withhold
nothing for them. The asker's loads were scaled by 1.02, 1.3, 2 and 3 in the networks of `solve_study --random` from 7300000,
with each other center absent in turn. Rules were then tried on the record: 973 studies of 110 networks, with 33,063 estimated
outages, of which 77 truly collapse.

**Wrong guess.** It is not the transfer. In the test's network the missed outages turn the ties against each other by
0.001 rad, and by 0.118 with the base case, where another outage had turned them by 0.207. The base case had sagged at *all* ties
by about 0.014 pu, and the rule compared each tie with the lowest that *any* outage had taken it to. One bad outage near each
tie thus vouched for a state that nobody had seen.

| An outage is in doubt if | Missed, of 77 | Sound but in doubt: ×1.02 | ×1.3 | ×2 | ×3 |
|---|--:|--:|--:|--:|--:|
| A tie is lower than in any state before (the old rule) | 35 | 0.7% | 2% | 10% | 21% |
| That, or its ties turn 0.05 rad more than before | 27 | 0.7% | 4% | 24% | 37% |
| That, with 0.02 rad | 21 | 1.1% | 15% | 37% | 52% |
| A tie is 0.01 pu lower than in the same outage before | 21 | 0.2% | 2% | 18% | 30% |
| The same, 0.005 pu | 16 | 0.6% | 8% | 29% | 39% |
| **The same, 0.003 pu** | 8 | 1.0% | 15% | 38% | 52% |
| The same, 0.001 pu | 8 | 4.0% | 34% | 56% | 68% |

The rows that were not chosen are from the first 74 of those collapses. On 50 networks that we had not looked at, both the old rule
and the new missed none of 62, so those show no gain. The misses gather in few networks: nine before, three now.

**The other half.** No threshold is both safe and useful, as long as a doubt discards the state. Yet the violations in the
doubted states were nearly all true: 7,744 against 517 false. So a doubt now takes only the verdict. Of the 12,044 true
violations in all these states, 6,631 were listed before and 11,261 are now. The false ones rose from 71 to 528.

**A large network showed the price.** With all loads 4% up on 10,000 buses, one tie of the absent center sagged by 0.003 pu in the
base case, and so in every outage: 86% of them were in doubt. So an outage that itself lowers no tie by 0.0003 pu now keeps its verdict, unless the
base case has sagged by 0.02 pu. That leaves 29% there. On the record above it misses the same 8, and doubts 0.8%, 9%, 25% and 34%.
With 0.001 pu it misses 9, and without the proviso 12.

**What stays.** Eight collapses are still `estimated`. In two of them the loads rose by 2% and no tie moved by 0.001 pu: the
outage was at the brink before. Nothing at the ties tells of those, so the manual says that `estimated` does not exclude a collapse.
Measured tie flows would not cure it either, since they tell nothing of reactive reserves.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
