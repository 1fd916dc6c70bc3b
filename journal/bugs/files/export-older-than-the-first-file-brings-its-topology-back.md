# An export from before the first file brought its topology back

A model tester of the importer found `export-older-than-the-first-file-brings-its-topology-back`. Present exports
without a TP then gave 0 MW on a line for 302.

## Cause

An export was compared only with earlier exports, and not with the file that the importer was started with.

## Fix

Such an export is kept as bygone. Exports from before the first file's time rest on it, and the first later one rests on
the first file again. Ignoring it would have been simpler, but would put an old SSH on a topology from its future. A
first file whose time is yet to come gives way to any export.

## Cost

While the last topology is a bygone one, an old export is read twice. The note in `.imported-basis` has one more field.

## Test

The two tests of exports in `tests/importer/test_borders_and_old_exports.py`.
