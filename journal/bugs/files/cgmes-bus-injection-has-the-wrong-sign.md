# An estimator's `SvInjection` is taken with the wrong sign

A model tester, whose part was "public reports", found `cgmes-bus-injection-has-the-wrong-sign`. An estimator's
SvInjection is silently taken as a load, where the profile defines an injection.

## Cause

PowSyBl makes an `SvInjection` a load.

## Fix

It flows into the bus. Since tools disagree, the importer names each such object and the sign that it took.

## Test

`test_an_estimators_injection_flows_into_its_bus`, in `tests/importer/test_cgmes.py`.
