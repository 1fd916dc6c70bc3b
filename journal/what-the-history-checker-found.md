# What the history checker found

The checker was written from the promises and the docs, before its author had read any of the implementation. All runs
here were on 6 cores of a 32-core machine that other work kept at a load of 45 to 75.

## Design

| Question | Choice | Why |
|---|---|---|
| How to cut replicas apart | A network namespace each, routed through one with an nftables set of address pairs | On loopback every replica dials from 127.0.0.1, so a packet does not say who sent it. It also forces HTTPS, which found the first bug. |
| Open or closed load | The next snapshot waits for the outcome | Under a fixed period a stalled snapshot is superseded by the next, which is legal, so a stall would not show. |
| What to record of long answers | The bytes without `age_s`, once per digest | Most reads repeat an earlier answer, and parsing them would hold up the other clients. |
| How to tell a torn snapshot | Loads and outputs move by up to 2% in each, and each new model scales its impedances | Every area's voltages from the previous snapshot do solve the AC equations, only not those of the named inputs. A doctored record tests exactly that. |

## Bugs in Tieline

| Bug | How it showed | Outcome |
|---|---|---|
| Over HTTPS, every answer above about 16 kB stalled for ever after its first 44 bytes | In the first run, with no fault, the largest center never gave its area: 9 kB answers arrived, 20 kB ones did not. curl showed the same. Loopback uses plain HTTP, so only a federation on several machines would have met it. | Fixed in fc257da, with a test of answers up to 5 MB |
| The API page said that a center that does not submit gives `unreachable` | It gives `late`, with that center in `missing_areas`, as the protocol page says | The page was wrong |

Two things looked like violations and are as documented. Two rival submissions during a replica's restart left the ID
with no submission, and the snapshot was refused although only a minority was down. I had expected that to be rare, but
it happened in each of three runs of 80 to 170 s, where 12% of steps have rivals. And with four centers split two against
two, the refusal named all four.

## Bugs in the checker

| Bug | How it showed |
|---|---|
| Reads with equal bodies were merged before they were sorted by outage. A replica that gave the base case for an outage would have passed. | That doctored record was accepted. |
| Faults struck on a timer. While one snapshot waited out its deadline, up to three in a row met no solve, among them a kill of everything. | The table of snapshots per fault had empty rows. A fault now waits for a publication. |
| The first process of a PID namespace ignores SIGTERM, so a run could not be stopped. | It outlived its time limit. |
