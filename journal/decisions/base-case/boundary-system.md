# The boundary system: merge neighbouring areas, do not factor it whole

> Why merge neighbouring areas, and not factor it whole?

## The problem

The boundary system has 961 unknowns at Tidewater size. It is factored in every base-case exchange by the combiner, and
once a snapshot by each of the 42 replicas, since each owner needs everyone else reduced to its own X-nodes. The
starting design used one dense LU (33 ms) up to about 1,000 ties. Five of those in a row are a third of the budget, and
42 more are 1.4 CPU-seconds.

## Options and numbers

`experiments/linear-algebra` on `stitched-62k`; one core of a Xeon with AVX-512, best of seven, about nine other cores
busy.

| Method | ms |
|---|---|
| Dense LU, Eigen, built for any x86-64 | 45.3 |
| Dense LU, OpenBLAS 0.3.21, one thread | 16.7 |
| Dense LU, our `DenseLu` on a Highway product | 18.8 |
| `Reduction`: merge the two parts that leave the smallest front, eliminate what they share, repeat | 3.1 |

The sparse block LU of the areas was not tried on it: each area is a clique, so nearly every block fills, and indexed
2x2 updates are several times slower than a dense kernel.

## Decision

`Reduction`, at every size. It is six times faster already at 480 ties, so there is no size at which the dense solve is
worth keeping. It also answers the owner's question directly: keep the owner's X-nodes, and what is left is the
equivalent of everyone else.

The fronts need a dense product and LU. Eigen picks its instruction set at compile time, and the program must run on any
x86-64, which costs a factor of 2.4. OpenBLAS is 11% faster than ours on one large matrix. I chose 80 lines on Highway,
which the lanes need anyway, because Debian 12's OpenBLAS picks kernels by processor model and not by features, its
default build starts a thread per core in each of 42 processes, and it would add tens of megabytes to the bundle.
