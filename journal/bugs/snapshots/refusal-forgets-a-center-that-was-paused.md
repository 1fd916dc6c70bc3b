# A refusal forgets a center that was paused

Open. Found by a model tester of rushes in large federations.

One center of three submitted and was paused, and another was down. The third refused alone, naming both, and restarted.
The paused one returned first, and the ledger named only the other. 0.7.0 has it too.

The restarted survivor bears no witness, and `keep_the_reason_told` does not add the woken center. Which of its
conditions spares that center was not traced.

The test is in `tests/round/test_skipped_ids_and_paused_centers.py`.
