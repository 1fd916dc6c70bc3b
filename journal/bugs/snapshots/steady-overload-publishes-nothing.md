# A steady overload published nothing

`steady-overload-publishes-nothing` and `rush-solves-two-snapshots`. A model that tested 0.9.0 found the first, and the second was
[known](../../decisions/snapshots/one-snapshot-at-a-time.md).

**How it showed.** A solve took 4.5 s of a deadline of 6, and a snapshot came every 3.1 s. After a few, every one ended `late`, and none was `superseded`.

**Cause.** A snapshot kept the turn until it was overdue. Its successor's clock ran meanwhile, so that had one period left, and did the same to the next.

**Fix.** `Pace` calls a snapshot doomed if it waited for its turn and began with under 1.2 times what the last solution took. Once a higher one is complete,
its combiner tells all replicas that it gives way. Three things in the first plan would have failed, as working the script's times through showed.

| First plan | Why not | Instead |
|---|---|---|
| The combiner proposes `superseded`, and all wait for the ledger | Across a wide area that takes a second of the successor's time | One message, and the usual inquiry makes the record |
| Only one that began at once never gives way | The successor has waited for that message, so it could be doomed too, and so on for ever | One that takes the place of a superseded one never gives way either |
| Go by the last published solve | If solves have grown, or all replicas have restarted, nothing is published to go by | A solve that runs out of time raises the estimate |

For the second bug, a replica that hears of a snapshot under way asks for its announcements urgently, and begins no other for up to a second.

**Result.** Of the script's last ten snapshots, seven are published and three `superseded`. A solve of 4.2 s allows 7.4.

**Cost.** A snapshot that had between 1 and 1.2 solves left may be superseded, though it would have finished. One new signal between centers, `gives_way`.

**Tests.** `tests/round/pace_test.cpp`.
