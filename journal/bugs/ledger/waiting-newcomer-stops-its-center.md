# A waiting newcomer stopped its center

`waiting-newcomer-stops-its-center`. A model tester of the services and the operator's tools found it.

**How it showed.** A second replica with the old charter drew its center's held approval, but could not reach its
sibling's HTTP port for the new one. The center then had no majority. So it was if the newcomer exited over its own HTTP
port or data folder.

**Cause.** [It listened for peers](amendment-makes-half-of-a-center-new.md) before it knew that it could take part.

**Fix.** It first checks its folder, the folder's owner and its HTTP port. It listens only while a sibling answers, and
otherwise says what to do. `approve` no longer asks for a second approval after a restart.

**Test.** `tests/cli/test_newcomers_that_cannot_serve.py`.
