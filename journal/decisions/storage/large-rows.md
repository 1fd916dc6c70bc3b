# Large rows beside the index

> Why did a lookup in the ledger read eight records, and how is that cured without rewriting a store?

**Problem.** The rows are in one SQLite table without row IDs, so each is a key of its own tree, and a search loads every row that it compares.
A ledger record has about 150 bytes for each center. Among 300 rows of 60 kB, one lookup read 504 kB.

| Option | Cost | |
|---|---|---|
| A table with row IDs, and an index of the keys | An upgrade rewrites up to 6 GB for each year, and needs that room. Each small row takes two searches, and a start checks two trees | Not built |
| Long values in a second table, with their number in the row | Nothing is rewritten. The same lookup reads under 120 kB | Chosen |

The limit is 4 kB, since up to there a comparison costs one more page. The second table is created with its first value, so a start on a full disk needs no room
for it. A row's checksum covers the value wherever it lies. Large rows of earlier versions stay where they are, and slow only the searches that pass them.

Version 0.6.0 would take a row with a number for damage, and set the database aside. So the format rose to 3, which it refuses by name.

**Test.** `LargeValues.ALookupReadsNoOtherOne`.
