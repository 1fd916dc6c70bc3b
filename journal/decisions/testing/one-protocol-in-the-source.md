# Deleting the branches for earlier protocols

> What went when the source came to speak one protocol, and how are the tests of old data kept?

**Problem.** Version 0.8.0 asked in about fifty places which protocol was active. Each cure had to keep its old path, and
four open bugs lay among those paths.

**What went.** The gates in registration, intake, deadlines and studies. The restart of a round at an activation, and the
protocol in the pin. The importer's second form of a model, and the clients' second tries without a parameter. Of the
solver's uses of `Rules`, those in the drivers, the outline and the check of names went, since no read of a stored state reaches them.

**What stayed.** Each rule that a read needs has a name in `src/base/rules.hpp`, with the release that brought it. A stored
solution holds the number of its release, so 0.9.0 has a new one even where no rule differs.

**Tests that needed the program of 0.7.0.** Those of running beside it are gone. Five only used it to store something.

| Option | Cost |
|---|---|
| Go on building 0.7.0 | A third build in every run of CI, about 45 CPU-minutes |
| Let 0.8.0 store it | It stores other forms, so the tests would show nothing |
| Keep its data folders | 25 KB. Chosen |

A forecast is dropped an hour after its time, and 0.7.0 took none for over a year ahead. So the kept ones are for 2099, and
were written with that one limit raised. Today's program keeps the limit, so that test no longer gives the refused forecast again.

**A surprise.** Taking the protocol out of the pin changed the order of replicas in a seeded rush, and showed
[a fault](../../bugs/snapshots/rushes-that-further-seeds-showed.md) that the seed had missed by luck.
