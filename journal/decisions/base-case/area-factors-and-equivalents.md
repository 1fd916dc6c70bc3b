# Area factors and equivalents: a bordered block LU, not KLU

> Why a bordered block LU, and not KLU?

## The problem

Every base-case exchange needs each area's factors and its Schur complement, and every exchange waits for the largest
area. The starting design put the area solves on KLU. KLU has no partial factorisation, so the complement costs one
solve for each of the area's 2m boundary columns. Before anything was built, the design's own figures (0.2 ms a solve in
the largest area, 288 columns) put that at 60 ms an exchange, four times a snapshot, out of a 500 ms budget.

## Options

1. **KLU, then dense right-hand sides.** Pivots for stability. A bus that changes between holding its voltage and a
   reactive limit changes the pivots, so the cheap refactorisation cannot always be used.
2. **KLU on the bordered matrix**, with the boundary rows scaled down so that they are never chosen as pivots, and the
   complement multiplied back out of the trailing factors. Not built: it leans on what KLU happens to do, and factors a
   trailing block that is singular by construction (an area is free to rotate).
3. **An LU in 2x2 blocks with a fixed pivot order, which stops before the X-nodes.** CAMD, from SuiteSparse, orders the
   interior with the border held last. What is left in the border is the complement. One pattern serves a model for
   life, because a limit state or an open breaker only changes values.

## Numbers

`experiments/linear-algebra`, on the areas of `stitched-62k`; one core of a Xeon with AVX-512, best of seven, with about
nine other cores busy.

    ninja -C build compare_algebra && build/bin/compare_algebra STUDY      # needs libopenblas-dev

| Buses | Ties | KLU refactor, ms | KLU complement, ms | Bordered LU, both, ms |
|---|---|---|---|---|
| 1,354 | 44 | 0.19 | 1.8 | 0.12 |
| 3,374 | 78 | 0.70 | 11.1 | 0.44 |
| 6,470 | 65 | 1.33 | 22.3 | 0.82 |
| 9,241 | 141 | 2.78 | 106.4 | 2.54 |
| 10,000 | 144 | 2.93 | 100.7 | 2.72 |
| All 14 | 960 | 14.7 | 311.8 | 10.4 |

The two complements agree within 7e-12. My guess of 60 ms for KLU was low: it took over 100.

## Decision

Option 3. It gives factors and complement together in less time than KLU needs for the factors alone, and the lanes can
read its factors as they stand. It is 100 lines of arithmetic beside the ordering, which stays a library's.

The price is that it does not pivot across buses. A series capacitor can cancel a bus's diagonal block. A vanishing
pivot is nudged, and no answer rests on the factors: they only propose steps, and the residual in double precision
decides. The whole-network oracle in the tests uses KLU, so the two check each other.
