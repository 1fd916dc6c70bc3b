"""A model whose snapshots take minutes."""

import random

SIZES = "--areas 3 --buses 18000 --ties 60 --contingencies 30"
F_BUS, T_BUS = 0, 1


def shuffle_ends(branches):
    """As sorting one column of a spreadsheet does. The factors then fill in, and one step takes minutes."""
    ends = [row[T_BUS] for row in branches]
    random.Random(1).shuffle(ends)
    for row, end in zip(branches, ends, strict=True):
        if end != row[F_BUS]:
            row[T_BUS] = end


def largest_first(federation):
    return sorted(federation.replicas, key=lambda replica: len(replica.model()), reverse=True)
