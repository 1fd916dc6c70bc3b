# A standby died at the takeover if its program had been replaced

`standby-dies-after-its-program-is-replaced`. A model that tested 0.9.0 found it.

**How it showed.** A package was upgraded under two waiting standbys. After the takeover both exited with `tieline (deleted): No
such file or directory`.

**Cause.** The program's path was read from `/proc/self/exe` only after the wait.

**Fix.** `own_program` reads it once, before any wait. After the wait, a standby or newcomer runs the file that lies there by
then. One that waits under 0.9.0 cannot be reached, so the changelog says to restart it.

**Test.** `tests/cluster/test_waiting_replicas.py`.
