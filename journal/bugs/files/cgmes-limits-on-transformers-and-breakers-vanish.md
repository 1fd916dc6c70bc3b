# CGMES limits on a whole transformer, on a breaker, or at a tie's boundary end vanish

A model tester, whose part was "public reports", found `cgmes-limits-on-transformers-and-breakers-vanish`. CGMES limits
on a whole transformer, on a breaker, or at a tie's boundary end silently vanish.

## Cause

PowSyBl assigns limits only to the terminals of branches, and to whole lines.

## Fix

Limits are read from the objects. A breaker's limit goes to the one branch that is in series with it, and a tie's limit
at the point to its owner's end, since the model has no flow at the point. A whole transformer's current is taken at its
first winding. All others are listed.

## Test

`test_a_limit_on_a_whole_transformer_or_a_breaker_holds_or_is_listed`, in `tests/importer/test_cgmes.py`.
