# A damaged MAT file took much memory

`damaged-mat-file-takes-much-memory`, from the list of known bugs.

**How it showed.** One flipped bit in a table's size made `check` take 250 MB, or gigabytes, before it refused the file.

**Cause.** matio makes room for the sizes that a file states, before it meets any checksum.

**Fix.** The elements of a file of version 5 are walked first, each compressed variable after it has been inflated. A wrong checksum, an
element that is longer than its variable, or an array with more cells than bytes refuses it. Version 7.3 cannot be walked so. The child process
that tries every file first now has limits on memory and CPU time that grow with the file, and hands its refusal to the parent.

| Single flipped bits in a file of two buses | Tried | Before | After |
|---|--:|---|---|
| Compressed, version 7 | 2,040 | 6 over 90 MB, up to 1.4 GB; one over 8 s | At most 25 MB and 0.07 s |
| Version 7.3 | 2,520 | 11 over 90 MB, up to 2.1 GB; six over 8 s | At most 44 MB and 3 s |

Of the 110 MAT files in SciPy's and pandapower's packages, only SciPy's two corrupted ones get another answer than before.

**A wrong guess.** Flipping bits in a small file found a second place, which took 1 GB. I took it for the length of one
field name, but that test passed without a fix. It was the length of the block of names.

**What remains.** A flipped bit in a number of a file without checksums cannot be seen. A sound file of version 7.3 with thousands of
names was refused: [hdf5-mat-file-with-many-names-refused](hdf5-mat-file-with-many-names-refused.md).

**Cost.** Each variable is inflated once more: 1.6 s in place of 1.35 for 70,000 buses.

**Tests.** `tests/grid/test_model_files.py`. `CompressedMatFile.NeverGivesAnotherGridIfDamaged` is only a guard: I had
guessed that a flipped bit could pass as another number, but it passes with the walk's checksum switched off.
