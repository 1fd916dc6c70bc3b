# Leads on storage and tools

Model testers left these.

| Lead | Result |
|---|---|
| Newcomers need the whole history before there is a majority | [Cured](../ledger/growth-stops-a-center-until-its-history-is-copied.md). |
| A page of forecasts outlasts its time on a slow link | A model tester's four runs at 1 to 2 Mbit/s caught up in 5 s. |
| Only 32 endorsements are passed on | By reading, it takes over 32 approvals of new authorities by the first three centers, and a replica that was down while every center changed its own. That replica then waits, and the manual's copy of the charter lets it in. Not run. |
| Founders who differ only in addresses | [Cured](../ledger/founders-with-other-addresses-are-not-refused.md). |
| Three million unknown fields | [Cured](../clients/large-model-takes-gigabytes.md). |
| The service unit under systemd | Not run, for lack of a machine that boots it. `systemd-analyze` checks the unit where it is installed. |
| The notes of studies' ends are never removed | They are two small rows for each study, beside its audit entry, which also stays. They keep a late try, or a sibling's old disk, from giving a study a second end. |

**A kill during `PUT /v1/certificates`.** A replica was killed at five points of that call, from its start to its answer.
Each time it started again, an extension that had acted was in the audit log, and one that was confirmed was kept. No bug
showed. The test is `test_an_extension` in `tests/api/test_kills_during_admin_calls.py`.
