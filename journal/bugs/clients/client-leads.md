# Leads on the clients

A model tester of the clients and connectors left these untried.

| Lead | Result | Test |
|---|---|---|
| `contingencies?tie=999` gave an empty list, which reads as secure | True. It gets a `remark`. A 400 was tried, and broke a model tester's recorder that followed the docs of 0.4.0 | `test_a_question_that_could_only_get_an_empty_answer_is_told_so` |
| `lists=base_violations` with `contingency` was always empty | True. It gets 400 | The same |
| A `Last-Event-ID` beyond the ledger skipped outcomes | True. A sibling may merely be ahead, so the replica waits 2 s, and then gives 503, not 400 | The same |
| `watch FED` stayed at a cut-off center | True, and [cured](../commands/replay-blames-the-healthy-centers.md) | |
| The Python client took one replica's 401 for the center's | Only while its siblings gave no answer. It now needs a majority, or its patience to end. So a wrong token takes that long to show while most replicas are down. The commands still report the 401 at once | `test_one_replicas_old_tokens_are_not_the_centers_word` |
