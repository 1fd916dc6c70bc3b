# A refused export replaced the center's model

A model tester, whose part was "connectors", found `refused-export-replaces-the-model`. An old export that was copied in
again became the newest model, and overwrote `model.csv`.

## Cause

The model was ranked and its files were written before the snapshot was sent.

## Fix

A model is first registered without a rank. It gets one, and the files follow, once its snapshot is saved, unless a
later export was saved before.

## Cost

A new model is sent twice, the second time after its snapshot is saved. That of a refused export stays stored, without a
rank.

## Test

`test_neither_a_refused_nor_a_late_export_replaces_the_model`, in `tests/importer/test_feed_goes_on.py`.
