# A restarted importer went by a refused export

A model tester, whose part was "leads", found `restart-of-the-watch-goes-back-to-an-old-topology`. If the last export
with a TP had been refused, a restart published 10 MW on a line for 312.

## Cause

A restart guessed its state from the folder: it took the last file with a TP, whether or not that had been taken, and
tried no other.

## Fix

The center's folder keeps copies of the accepted exports that later ones rest on, in `.imported-basis`, and a note of
how far the folder was taken, in `.imported-progress`. So tidying the folder loses nothing either. Of the files that
came while the importer was down, those with an EQ, a TP or a boundary set are read, and a bad one gives way to the one
before. If a copy cannot be read, the importer ends and names the way out.

## Cost

An export that brings more than an SSH and an SV is written once more, after its snapshot is saved.

## Test

`test_cgmes_exports_that_bring_a_topology_only_when_it_changes`, in `tests/importer/test_cycles_equal_fresh_imports.py`.
