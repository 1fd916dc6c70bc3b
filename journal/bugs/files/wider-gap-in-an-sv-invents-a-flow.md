# Other gaps in an SV still invent the flow to a non-member

`wider-gap-in-an-sv-invents-a-flow`. It was found by a model tester of the last fixes to the importer.

**How it shows.** A tie exports 184 MW. If the SV lacks its far end, but has another busbar of that voltage level, it is
published with 277 MW. If the SV lacks both ends, it is published with 0 MW. Neither export is refused.

**Cause.** `start_buses` fills a gap from the voltage level before it notes `unsolved_buses`, and `_cut_branches` looks
only for ties with exactly one such end.

**Half cured.** With one end missing, the export is now [refused](dark-outsider-stops-the-feed.md). With both missing, the
tie passed for dark. That is [now cured](gaps-in-a-files-voltages.md) too.

**Test.** `tests/importer/test_dark_outsiders.py`.

**Leads, by a second model's reading and not run.** The exemption for open ends also covers star points, so a gap at a
three-winding transformer's far end may still give a flow. And a dark tie whose near end has a load may take its flow from
borrowed voltages.
