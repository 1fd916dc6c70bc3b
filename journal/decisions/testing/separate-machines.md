# Separate machines

> What does a snapshot take when each center has its own cores, 40 ms and 100 Mbit/s from the others?

## The questions

These were written before any machine was borrowed. On one machine of 32 cores every large study is short of CPU, which hides
whatever would limit real centers. Slowed clocks do not settle it, since they flatter serial work.

| Question | What one machine says | Aim, for the slowest snapshot | Least that answers it |
|---|---|---|---|
| Do members with one core, or with 10 Mbit/s and 150 ms, hold up `members-120`? Hubs do nothing at that distance. | 6.7 s, with all cores busy | 5 s | 5 machines of 8 cores, and 115 of one |
| Is `areas-70k` published once its centers have cores, and is the limit then bytes, round trips or one center? | Refused as `late` | 10 s | 52 machines of 2 to 8 cores, by area |
| Has the collapse of `hundred` ended with the new messaging? | It does not fit | 30 s | 100 machines of up to 8 cores, by area |
| What does a failed replica add in `faults-65k`, when its center's own cores must do its work again? | A pause up to 4.3 s, and a kill 1.8 s | 0.5 s | 14 machines of 2 to 8 cores |
| What does 5% loss at one center cost, when the other centers' cores cannot help it to catch up? | 2.2 times the usual | 1.5 times | The same 14 |

Each is asked twice: briefly, to find what limits it while that can still be cured, and with ten snapshots on the program that is released.
