# A RAW phase shifter took its band in MW for amperes

A model tester of the importer found `raw-phase-shifter-holds-amperes-for-megawatts`. A shifter at 150 MW, within its
band of 50 to 170, was stepped to 94, and two false overloads were published. 0.7.0 was right.

## Cause

PowSyBl no longer sees RAW's controls, so it left each shifter as a limiter of current. The band was then set from the
record, but its quantity was not. The tests looked at the band alone.

## Fix

Every phase tap from RAW controls power.

## Test

`test_a_phase_shifters_band_is_one_of_power`, in `tests/importer/test_raw_records.py`.
