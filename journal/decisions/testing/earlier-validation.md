# Earlier validation

> How did the versions up to protocol 8 agree with other solvers and the oracle, and which long runs of faults did they pass?

The manual held these figures until it was cut to those of the present version. "Today" and "this version" mean the commits that are named.

## Results

These are from commit `a22d83f`. A cell has the largest difference in pu among the states that agree, and how many agree
of those that both sides solved.
PowSyBl is left out above 20,000 buses, where it is too slow. The last three cases ran with
`--rules plain default --cuts 2 5 random --outages 100 --sample 3 --unsolved 6`, and with the default rules on the cuts
`own`, `14` and `flat`. All of them publish from a flat start.

Cuts with thousands of ties are slow: `stitched-62k` cut at random has 3,143, and its two runs take about five minutes.

| Case | Base: MATPOWER | Base: pandapower | Base: lightsim2grid | Base: PowSyBl | Outages: lightsim2grid | Outages: PowSyBl | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| case14 | 1e-09 (6/6) | 1e-09 (6/7) | 1e-09 (14/14) | 1e-09 (14/14) | 8e-06 (84/84) | 8e-06 (84/84) | 0 |
| case30 | 1e-08 (6/6) | 1e-08 (7/7) | 1e-08 (14/14) | 1e-08 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case39 | 9e-09 (6/6) | 9e-09 (7/7) | 9e-09 (14/14) | 9e-09 (14/14) | 6e-06 (84/84) | 6e-06 (84/84) | 0 |
| case_RTS_GMLC | 2e-08 (6/6) | 2e-08 (6/7) | 2e-08 (14/14) | 2e-08 (14/14) | 9e-06 (84/84) | 9e-06 (84/84) | 0 |
| case118 | 2e-09 (6/6) | 5e-09 (7/7) | 5e-09 (14/14) | 5e-09 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case300 | 9e-09 (6/6) | 9e-09 (6/7) | 4e-08 (14/14) | 4e-08 (14/14) | 9e-06 (84/84) | 9e-06 (84/84) | 0 |
| case89pegase |  | 2e-09 (7/7) | 3e-09 (14/14) | 3e-09 (14/14) | 4e-06 (84/84) | 4e-06 (84/84) | 0 |
| case1354pegase | 1e-09 (6/6) | 1e-09 (7/7) | 4e-09 (14/14) | 4e-09 (14/14) | 4e-06 (84/84) | 4e-06 (84/84) | 0 |
| case2869pegase | 1e-08 (6/6) | 1e-08 (7/7) | 1e-08 (14/14) | 1e-08 (14/14) | 2e-06 (84/84) | 2e-06 (84/84) | 0 |
| case8387pegase |  | 2e-09 (6/7) | 4e-07 (14/14) | 4e-07 (14/14) | 1e-05 (81/84) | 1e-05 (81/84) | 0 |
| case9241pegase | 1e-08 (6/6) | 1e-08 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 9e-06 (84/84) | 9e-06 (84/84) | 0 |
| case13659pegase |  | 2e-08 (7/7) | 3e-07 (14/14) | 2e-08 (14/14) | 2e-05 (84/84) | 2e-05 (84/84) | 0 |
| case1888rte |  | 4e-09 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 3e-06 (84/84) | 3e-06 (84/84) | 0 |
| case1951rte |  | 3e-09 (6/7) | 3e-09 (14/14) | 3e-09 (14/14) | 2e-06 (84/84) | 2e-06 (84/84) | 0 |
| case2848rte |  | 2e-09 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 6e-06 (84/84) | 6e-06 (84/84) | 0 |
| case2868rte |  | 2e-08 (6/7) | 3e-08 (14/14) | 3e-08 (14/14) | 3e-06 (84/84) | 3e-06 (84/84) | 0 |
| case6468rte |  | 4e-09 (6/7) | 5e-09 (14/14) | 5e-09 (14/14) | 5e-05 (84/84) | 5e-05 (84/84) | 0 |
| case6470rte | 8e-09 (6/6) | 8e-09 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 8e-06 (84/84) | 8e-06 (84/84) | 0 |
| case6495rte |  | 5e-10 (6/7) | 3e-09 (14/14) | 3e-09 (14/14) | 4e-06 (84/84) | 4e-06 (84/84) | 0 |
| case6515rte |  | 8e-08 (6/7) | 8e-08 (14/14) | 8e-08 (14/14) | 5e-06 (84/84) | 5e-06 (84/84) | 0 |
| case2383wp |  | 2e-08 (6/7) | 2e-08 (14/14) | 2e-08 (14/14) | 9e-05 (84/84) | 9e-05 (84/84) | 0 |
| case2736sp |  | 7e-09 (6/7) | 7e-09 (14/14) | 7e-09 (14/14) | 7e-05 (84/84) | 7e-05 (84/84) | 0 |
| case2737sop |  | 4e-08 (6/7) | 4e-08 (14/14) | 4e-08 (14/14) | 9e-05 (84/84) | 9e-05 (84/84) | 0 |
| case2746wop |  | 2e-08 (6/7) | 5e-07 (14/14) | 5e-07 (14/14) | 6e-05 (84/84) | 6e-05 (84/84) | 0 |
| case2746wp |  | 4e-08 (6/7) | 4e-08 (14/14) | 4e-08 (14/14) | 4e-05 (84/84) | 4e-05 (84/84) | 0 |
| case3012wp |  | 4e-06 (7/7) | 4e-07 (14/14) | 4e-07 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case3120sp |  | 2e-09 (6/7) | 2e-09 (14/14) | 2e-09 (14/14) | 1e-04 (84/84) | 1e-04 (84/84) | 0 |
| case3375wp | 2e-08 (6/6) | 1e-06 (7/7) | 4e-07 (14/14) | 4e-07 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case_ACTIVSg200 |  | 5e-08 (7/7) | 5e-08 (14/14) | 5e-08 (14/14) | 5e-06 (84/84) | 5e-06 (84/84) | 0 |
| case_ACTIVSg500 |  | 8e-09 (7/7) | 8e-09 (14/14) | 8e-09 (14/14) | 4e-05 (84/84) | 4e-05 (84/84) | 0 |
| case_ACTIVSg2000 | 3e-08 (6/6) | 3e-08 (6/7) | 3e-08 (14/14) | 3e-08 (14/14) | 8e-06 (82/82) | 8e-06 (82/82) | 0 |
| case_ACTIVSg10k |  | 3e-09 (6/7) | 4e-07 (14/14) | 4e-07 (14/14) | 5e-06 (84/84) | 5e-06 (84/84) | 0 |
| case_ACTIVSg25k |  | 4e-10 (3/3) | 4e-07 (9/9) |  | 2e-05 (27/27) |  | 0 |
| case_ACTIVSg70k |  | 1e-08 (3/3) | 5e-07 (9/9) |  | 1e-05 (27/27) |  | 0 |
| stitched-62k |  | 1e-09 (3/3) | 3e-07 (9/9) |  | 5e-06 (27/27) |  | 0 |

| Verdict | Base: MATPOWER | Base: pandapower | Base: lightsim2grid | Base: PowSyBl | Outages: lightsim2grid | Outages: PowSyBl |
| --- | --- | --- | --- | --- | --- | --- |
| agree | 72 | 212 | 475 | 448 | 2764 | 2683 |
| neither solves | 0 | 0 | 0 | 0 | 707 | 711 |
| only Tieline solves | 0 | 0 | 0 | 0 | 2 | 2 |
| peer keeps another island | 0 | 0 | 0 | 0 | 0 | 0 |
| peer breaks the equations | 0 | 0 | 0 | 0 | 0 | 0 |
| peer breaks the slack rule | 0 | 0 | 0 | 0 | 23 | 10 |
| peer breaks the limit rules | 0 | 21 | 0 | 0 | 13 | 13 |
| two legal limit states | 0 | 0 | 0 | 0 | 0 | 0 |
| FAULT: only the peer solves | 0 | 0 | 0 | 0 | 0 | 0 |
| FAULT: the answers differ | 0 | 0 | 0 | 0 | 0 | 0 |
| FAULT: the checker refuses ours | 0 | 0 | 0 | 0 | 0 | 0 |
| FAULT: a command or call fails | 0 | 0 | 0 | 0 | 0 | 0 |

## The differences

| Verdict | Where | Cause |
|---|---|---|
| Peer breaks the limit rules | pandapower's base cases | It does not limit the reference bus, and leaves plants at a limit with their voltage on the wrong side of the setpoint. |
| Peer breaks the limit rules | case89pegase, generators 1 and 4 | Both peers keep one last plant regulating, hundreds of Mvar past its limit. Tieline says `no_solution`. |
| Peer breaks the slack rule | case8387pegase, branches 6468 and 7386 | The peers never move a unit across 0 MW. These units run at 0.02 MW and have no PMIN, so Tieline does. |
| Peer breaks the slack rule | case14, generator 1 | The remaining units lack the headroom. lightsim2grid leaves the rest on its slack bus; Tieline says `no_solution`. |
| Peer breaks the slack rule | case300, generator 56 and branch 403; case89pegase, generator 1 | The reference unit is lost, and the batch takes the slack elsewhere than at the largest unit. With the slack there, neither the peers nor Tieline find a solution. |
| Only Tieline solves | case_ACTIVSg2000, branches 3185 and 3186, reference slack with limits | The peers do not converge (lightsim2grid's Newton fails after it switches 15 plants at once). Tieline's state passes the check, with a lowest voltage of 0.86 pu. |

## Operators' files

    /usr/bin/python3 -m bench.importing.agreement REFERENCE FILES... [--restate-raw --out FOLDER]

REFERENCE is a script that writes what PowSyBl Open Load Flow finds under Tieline's rules, for the base case and up to 100 outages. Each file
is imported and run as 2, 3 and 4 centers, or in as many ways as its substations allow, and the counts are sums over those runs. An outage
agrees if every voltage is within 1e-4 pu and the violations are the same. States in which PowSyBl breaks a reactive limit rule are left out.
*Settled* counts the outages that [move a device](../../../docs/controls.md) in either program, in that stage. One that comes within 0.002% of a band's edge is left out.

| File | Voltage control | Base case, pu | Outages that agree | Settled | Worst, pu | Violations | Missed or extra |
|---|---|--:|--:|--:|--:|--:|--:|
| SmallGrid, CGMES 3 | | 5e-07 | 297 of 297 | 108 of 108 | 1e-05 | 144 | 0 |
| ReliCapGrid's Espheim, CGMES 3 | | 5e-07 | 294 of 294 | 3 of 3 | 1e-05 | 156 | 0 |
| Illinois 200, RAW 33, restated | | 5e-07 | 300 of 300 | | 8e-06 | 0 | 0 |
| Texas 2000, RAW 33, restated | | 5e-07 | 300 of 300 | | 9e-06 | 0 | 0 |
| WECC 240 with constant powers, RAW 36, restated | | 5e-07 | 288 of 288 | 3 of 3 | 1e-06 | 0 | 0 |
| WECC 240, RAW 33 and 34 alike, restated | Remote; loads | 5e-07 | 291 of 291 | 18 of 18 | 1e-06 | 0 | 0 |
| Portugal, IIDM | Remote, shared | 5e-07 | 300 of 300 | 3 of 3 | 8e-06 | 27 | 0 |
| Texas with made-up controls, IIDM | Remote, shared | 5e-07 | 150 of 153 | 39 of 39 | 2e-04 | 0 | 0 |
| MicroGrid, CGMES 3 | Remote; loads | 4e-07 | 54 of 54 | | 5e-06 | 3 | 0 |
| MicroGrid T4, CGMES 2.4 | A compensator | 4e-07 | 10 of 10 | 2 of 2 | 3e-06 | 0 | 0 |
| The same with made-up controls, IIDM | A slope | 4e-07 | 10 of 10 | 2 of 2 | 5e-07 | 0 | 0 |

In Texas one outage differs by 1.8e-4 pu in all three cuts. There PowSyBl's security analysis differs by as much from its own load flow of that outage, which obeys the rules.

Tieline lists more than this, where the reference does not look: voltages past a RAW file's limits, and flows on boundary lines.

A restated file is the importer's corrected text, so those rows do not check the corrections. PowSyBl cannot read revisions 34 and 36, and it
misreads the other three. The files' own stored voltages side with the importer:

| File as it is | PowSyBl | Its base case differs by |
|---|---|--:|
| Illinois 200 | Moves switched shunts to their nearest steps | 0.01 pu |
| Texas 2000 | Drops 539 parallel lines, and so finds overloads that are not there | 0.2 pu |
| WECC 240 | Takes YQ with the wrong sign | 0.1 pu |

PowSyBl finds no base case for the GO competition's 500 buses or for its own two substations. For ReliCapGrid's Svedala it leaves units at the wrong limit, and Tieline finds no solution.
A separate continuation, which narrows all reactive limits from unlimited toward the stated ones, finds none either. It turns back into a runaway of the voltages while each plant still has 0.2 MVAr
more than stated, or 3.8 MVAr with the other three operators.

## A file that has no solution

Test models are often not solved states. ReliCapGrid's four operators found a federation as above, and their first snapshot is refused as `diverged`, with
Svedala as a suspect: its units [cannot absorb](../../../docs/validation.md#operators-files) what its lines and capacitors make. The snapshot publishes once Svedala opens the capacitor
`FT43_EK1`, with the row `shunt,37,status,0`. To see where voltages and outputs would stand, `federate --no-q-limits` solves it without the limits.

## Against the central oracle

These are from commit `a22d83f`.

| Study | Outages that are equal | Neither solves | Any other | Violations | Base within, pu | Outages within, pu |
|---|---|---|---|---|---|---|
| `stitched-62k` | 2,998 | 2 | 0 | 5,630 | 1.6e-9 | 9.3e-7 |
| case9241pegase cut 14 ways | 17,476 | 18 | 0 | 5,675 | 1.6e-9 | 2.8e-6 |

## Strained studies

These figures are from commit `5b27991`, for 20 fresh studies. Each federation ran on one
machine of 8 cores, with `--deadline 120`. The cost of single outages is from `solve_study --each`.

| In 60 snapshots | Result |
|---|---|
| Refused | None. The slowest took 23.6 s, and all but five took under 10 s. |
| Wrong verdicts, or solved only by the oracle or lightsim2grid | None |
| Margins | Within 0.032 of the oracle's |
| Voltages after an outage | Within 3.1e-5 pu of the oracle's |
| `undetermined`, besides outages in a part that is not solved | 12 in all, and at most 3 in a snapshot |
| The 4,525 outages that left the lanes | At most 27 exchanges each. |

Four of the five slowest snapshots are from the two studies of `case_ACTIVSg25k` in its 31 areas.

## Known misses

No bounded method is sure to find every legal state, and the check of a verdict is numerical, not a proof.
The audit's last run on fresh random networks, against version 0.6.0 on the same ones:

| Networks | Outages | Faults | Solved, now `undetermined` | Collapses, now `undetermined` |
|---|--:|--:|--:|--:|
| 14,000 small, with islands and DC lines | 938,618 | 9 | 0 of 890,809 | 6 of 2,188 |
| 3,000 with `--narrow-ranges` | 21,711 | 2 | 1 of 19,936 | 9 of 1,705 |
| 110 with `--more-buses 250` | 64,897 | 0 | 0 of 64,340 | 3 of 234 |
| 750 with `--idle-buses 8000` | 49,767 | 1 | 0 of 46,718 | 0 of 136 |

The oracle's curve never stalled. Six of the 12 faults are cured, and these kinds remain:

| Miss | When |
|---|---|
| An outage is not `connected`, though its curve is unbroken. Its state is right | Newton's method stalls beside the curve |
| A margin lies past the first turn | That turn is in another island, which has a state beyond it |
| A base case with no solution is `diverged` in one cut and a `shortfall` in another | About one small network in 5,000 |
| A root is not published, though it is upper | It lies beside a resonance of series capacitors |

The hard outages of `west-10k`, `europe-13k` and `strained-62k` have no fault. Four of them have only a root on the lower branch, and
are `undetermined`. [The journal](an-oracle-from-limit-to-limit.md) has the seeds.

## The long runs

The first four rows are from commit `cdb872d`. The million seeds were on `146f151`, the run on 12 machines on `5ae8c82`,
the two on 42 machines on `a22d83f`, and the others on `57bdff1`.

| Run | Faults | Result |
|---|---|---|
| The simulator, seeds 8,000,000 to 8,019,999, and 100 runs among relays | [All that it draws](../../../docs/internals/testing.md#what-checks-the-promises) | Every seed passes. |
| The history checker on 600 buses, three runs side by side | Each of the 41 kinds once | Every promise kept: 1,200 published, 1,199 tested against the equations; 189,133 calls |
| The same on a strained study of 7 centers, 4 minutes | 8 kinds | Every promise kept: 36 published, 13 tested; 34,297 calls. The drift left 21 base cases `diverged`, and the oracle solves none of them. |
| The same on `europe-13k`, 24 centers, of which five have their equivalents relayed, 4 minutes | 6 kinds of kill, pause and cut of a minority | Every promise kept: 54 published, 18 tested; 75,343 calls |
| The simulator, seeds 0 to 999,999 | [All that it draws](../../../docs/internals/testing.md#what-checks-the-promises) | Every seed passes. |
| The history checker at Tidewater size on one busy machine, 30 minutes | 63, each of the 31 kinds at least twice | Every promise kept: 335 published, 114 of them tested against the equations; 166,941 calls |
| The same on 42 virtual machines of 2 cores, from the bundle, 8 minutes, `--outside-faults any` | 6 power losses of all machines and 5 of some, with 57 disks emptied; 3 pauses; 6 partitions, inside centers, between them and one way | Every promise kept: 210 published, 21 tested; 102,772 calls. The one center that was cut off past the deadline was named. |
| The same, 4 minutes, `--outside-faults minority` | 4 power losses with 28 disks emptied, a pause and 4 partitions of a minority; three outlasted the deadline | Every promise kept: 120 published, 12 tested; 56,732 calls. From the last confirmation to the event took 0.44 s at the median, and 1.0 s at most. |
| The history checker on 12 virtual machines, 600 buses, 215 s, `--outside-faults any` | 3 power losses of all machines, one with a machine left off and one with 4 disks emptied; in every center at once, an old disk beside a replica that missed the writes, with the third paused for 68 s | Every promise kept: 94 published, 12 tested; 17,715 calls |
| `python3 -m bench.rejoin`: an empty disk behind 1,000 solutions of 600 buses, on an idle machine | | Healthy in 0.5 s, and all copied in 5.9 s. Meanwhile the median snapshot took 21 ms and the slowest 42, against 18 to 21 ms and 25 to 34 before and after. |

A power loss on those machines drops all that was not synced. Judged with each fault's own times (`check --faults`), the
two runs on 42 machines have the same verdicts.

In six of their snapshots one center had a thousand times its load, and all six ended `diverged`. Five took 2.4 to 2.9 s,
two of them with a minority cut off one way. The sixth met a power loss of all machines, and its event came after 14.8 s.

## Twelve cases again, for the manual

`bench.validate` ran at commit `bb7c0f08`, and ended with exit code 1.

| Case | Base: MATPOWER | Base: pandapower | Base: lightsim2grid | Base: PowSyBl | Outages: lightsim2grid | Outages: PowSyBl | Faults |
|---|---|---|---|---|---|---|---|
| case14 | 5e-10 (6/6) | 5e-10 (6/7) | 6e-10 (14/14) | 6e-10 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case30 | 8e-11 (6/6) | 2e-10 (7/7) | 4e-09 (14/14) | 4e-09 (14/14) | 2e-05 (84/84) | 2e-05 (84/84) | 0 |
| case39 | 2e-09 (6/6) | 2e-09 (7/7) | 8e-09 (14/14) | 8e-09 (14/14) | 4e-06 (82/82) | 4e-06 (82/82) | 2 |
| case_RTS_GMLC | 5e-09 (6/6) | 5e-09 (7/7) | 5e-09 (14/14) | 5e-09 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case118 | 1e-08 (6/6) | 1e-08 (7/7) | 1e-08 (14/14) | 1e-08 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case300 | 1e-08 (6/6) | 1e-08 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case1354pegase | 3e-09 (6/6) | 1e-08 (7/7) | 1e-08 (14/14) | 1e-08 (14/14) | 4e-06 (84/84) | 4e-06 (84/84) | 0 |
| case1888rte |  | 4e-09 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 1e-05 (84/84) | 1e-05 (84/84) | 0 |
| case2383wp |  | 6e-08 (6/7) | 6e-08 (14/14) | 6e-08 (14/14) | 9e-05 (84/84) | 9e-05 (84/84) | 0 |
| case_ACTIVSg2000 | 2e-08 (6/6) | 2e-08 (6/7) | 2e-08 (14/14) | 2e-08 (14/14) | 7e-06 (82/82) | 7e-06 (82/82) | 0 |
| case2869pegase | 2e-08 (6/6) | 2e-08 (7/7) | 2e-08 (14/14) | 2e-08 (14/14) | 3e-06 (84/84) | 3e-06 (84/84) | 0 |
| case9241pegase | 6e-09 (6/6) | 6e-09 (6/7) | 1e-08 (14/14) | 1e-08 (14/14) | 5e-06 (84/84) | 5e-06 (84/84) | 14 |

Both kinds of fault lay in the comparison. It now gives the checker the flat start's angles, and puts a root that only
a peer finds to the test of determinants, written anew with SciPy. That test rejects the root below under all four sets of rules. It passed all
196 sound states that were tried in eleven cases, so a solution that Tieline missed would still be a fault.

- In case9241pegase without branch 7938, both peers converge with a bus at 0.74 pu. Version 0.6.0 solved it too, and it is now `undetermined`.
  The oracle accepts no solution either. A separate Newton's method that fades the branch's admittance to nothing, without reactive limits, ends with one
  end of the branch at 1.90 pu. So the peers have the lower of two roots, which the comparison could not tell.
- In case39, branch 14 takes the reference bus away. The flat start has set the new reference's stated angle to 0, and Tieline keeps that, but the
  checker expects the original case's. Version 0.6.0 gets the same complaint.
