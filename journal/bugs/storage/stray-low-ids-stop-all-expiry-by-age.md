# Stray low IDs stopped all expiry by age

`stray-low-ids-stop-all-expiry-by-age`. A model tester found it while 0.8.0 was being made.

**How it showed.** One refused low ID from any center kept solutions far past every center's limit.

**Cause.** The scan ended at the first young record by ID.

**Fix.** It passes over refused ones, which [go by their own age](stray-high-ids-push-out-newer-solutions.md).

**Test.** `tests/store/test_retention_and_stray_ids.py`.
