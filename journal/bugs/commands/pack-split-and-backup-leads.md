# Three small faults of pack, split and backup

Model testers noted these as leads, with no name or script. Each was real.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `pack` left out `Contingencies.CSV`, so the machine studied every single outage | It looked for one spelling | It finds the list as `up` does | `test_pack_takes_an_outage_list_whose_name_has_another_letter_case` |
| `split --areas 14` cut case2736sp into 21 pieces | An open coupler kept its ends in one area, and METIS took them for connected | The shortest closed path between its ends stays with them | `Partition.LetsNoOpenCouplerHoldAnAreaTogether` |
| Ctrl-C left a backup's draft, under a name that nothing would ever reuse | Only an exception removed it | SIGINT and SIGTERM make the copy throw at its next blob | `tests/cli/test_backups_and_archives.py` |

Simply ignoring open couplers would have made ties of them, which a snapshot may close. Cases with open couplers are now cut
differently. A second signal, or a kill, still leaves the draft.
