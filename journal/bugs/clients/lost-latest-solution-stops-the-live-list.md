# A lost latest solution stopped the live list

`lost-latest-solution-stops-the-live-list`, found by a model that tested 0.9.0.

**How it showed.** After a restore from backups that lacked the latest solution, the list, the handover and `/v1/solutions` gave 503 for as long as another center was down.

**Cause.** A pass never went past the newest solution, and the list of solutions read `latest` only to learn its slot.

**Fix.** A solution that is lost, or unreadable for 10 s, is a source with the caution `unreadable`, and is taken again if it comes back while it is the newest. The list of solutions asks for the read position alone. A forecast still needs the latest solution.

**Test.** `tests/api/test_acknowledgements.py`.
