# Reading users' files without guessing

> Which spellings are accepted, and which are refused?

## Problem

A misread file gives a plausible and wrong flow. MATPOWER cases are programs, and CSV has no one spelling. Snapshots are
also parsed on the way to every publication.

## Cases that contain code

The options were to read only the tables, to interpret some MATLAB, or to refuse code. Reading only the tables makes
case69's load a thousand times too large. An interpreter would be large, and would serve only a few distribution feeders.
So the reader splits the file into statements, passes over those that cannot reach a table, and refuses the rest by line.

On the data folder of the `matpower` package, the cases refused are feeders of up to 533 buses that convert units in
code or write expressions such as `50/3`. Every transmission case reads, up to case_SyntheticUSA (82,000 buses, 0.4 s).
One construct is understood, `if fixed ... end` with `fixed = 0`, because case8387pegase ends with it.

For `mpc.dcline`, MATPOWER's `toggle_dcline` recomputes PT from PF and the losses, so we do too. It also makes the
terminals hold voltage, which we do not. case_RTS_GMLC cannot tell any of these readings apart: its one DC line is
scheduled at 0 MW, between two buses that hold voltage anyway.

## Decimal marks

`1,234` is ambiguous alone. A file's numbers must all use one mark. If the mark is the unusual one for the separator, at
least one number must prove it decimal (`0,5` or `12,75` do). Elements in exponent form stay refused although they look
harmless: a spreadsheet writes bus 123456 as `1.23E+05`, which may be another real bus.

Of 152 machine-made variants of one snapshot, one outage list and one case, none was silently misread. Three ordinary
forms were refused: the exponent, and in both CSV files a column named `Remarks`, which is now accepted.

Reading the code later found a misread that no variant had: under the header `table,element,field,value,comment`, the row
`bus,2,pd,101,25` gave 101 with the remark 25. Refusing every remark of digits after a whole number would also refuse
`branch,3,status,0,1042`, where 1042 is a name. So it is refused only if no number in the file has a decimal point. An
element in exponent form is now accepted when it has as many digits as its value, as `2.8E+01` does and `1.23E+05` does not.

## Truncation

The first version skipped an unterminated file's last row, since it might be half a row. A file that only forgot `end,,,`
was then also told that it lacked that row's value. Now the row is read, and only a complaint about it gives way to the
message about the cut.

An outage list has no end marker, and `Tower 40,branch,31` cut by one byte names branch 3.

| Option | Why not, or what it catches |
|---|---|
| Require a last line end, or an `end` row | Refuses files that people type, and that worked before |
| Refuse an unended last row if a longer element number exists | That is most typed lists: any model with 130 branches makes 12 doubtful |
| An optional `end` row | A cut file looks like one that never had it |
| Refuse if the id ends in a longer number that starts with the element | Chosen, where the row before shows that ids are made so. Without that condition `c10,branch,1` is refused |

For other ids the commands show the unended row. A cut between two rows leaves a valid list.

## Speed

The largest center of the 62,427-bus study: 224 kB, 11,393 rows. Medians of 300 runs, on one core of a Xeon that other
builds were using.

| Step | Time |
|---|---|
| Parse and validate | 1.3 ms |
| Encode, to 103 kB | 0.04 ms |
| Decode | 0.03 ms |
| Apply to a copy of the model | 0.3 ms |

Readings go into one dense array per field, which finds duplicates and gives the canonical order with no sort. A profile
of the parser showed no one hot spot, and it is under 0.3% of a 0.5 s publication.

A second pass, on 13,498 rows, took it from 22.7 to 17.7 million instructions (0.88 to 0.75 ms): a table for the ends of
cells, one look to skip trimming, and two functions inlined. I had expected to halve it. What is left is flat, with
`from_chars` a fifth of it, and the parser is 14% of the CPU that a replica spends on a submission. A second, fast
parser for clean files might save 0.4 ms, and was not built. Models fell from 20 to 12 ms, by taking runs of numbers in one
piece.
