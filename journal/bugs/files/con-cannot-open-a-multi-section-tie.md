# A list could not open a multi-section tie

`con-cannot-open-a-multi-section-tie`. A model that tested 0.9.0 found it.

**How it showed.** The list was refused for a section that it did not name.

**Cause.** Statements were resolved after the area was cut out, so the neighbour's equipment looked missing.

**Fix.** The model remembers what lay abroad. A line's own sections are opened, and the rest listed. An outage wholly abroad is listed and
left out.

**Weighed.** Any other outage that is partly abroad stays refused, now with that cause. Studied in part, it could pass for secure under its
full name.

**Test.** `tests/importer/test_con_files.py`.
