# A RAW converter passed its SMAX and IMAX

`raw-converter-passes-its-rating`. Model testers of the importer left it as a lead. The fields were listed, and the
converter made reactive power beyond them.

## Cause

They were thought to have no place in the model.

## Fix

They narrow the reactive limits, IMAX at the file's voltage. That is PSS/E's rule for the default PWF of 1, as readers
of the format quote it. Where an order would be cut back, the line needs `--hold-controls`.

## Test

`test_a_converters_rating_bounds_its_reactive_power`, `test_a_rating_that_would_cut_an_order_back_needs_the_option`, in
`tests/importer/test_unusual_files.py`.
