# Where the time of CI goes

> Which stages are long, and would precompiled headers help?

Timed at `be1b6961` on 32 cores. The first two rows are from an idle machine with an empty cache. The rest shared it with other work.

| Stage | Minutes | Bound by |
|---|--:|---|
| Building everything | 3 | 85 CPU-minutes |
| Building the last release | 2 | 50 CPU-minutes |
| C++ tests | 8 | The cores |
| Python tests | 13 | The cores, and waits |
| Fuzzers | 6 | One core. Four are the importer's |
| clang-tidy | 8.5 | The cores |

**Precompiled headers lost.** With the standard library, fmt, spdlog and Protobuf's runtime precompiled, three sources took 1.9, 6.9 and
8.7 s, against 2.9, 8.2 and 10.6. Instantiation and optimisation are most of the time. A fifth of three minutes is not worth a
cache that must trust time stamps.

**Done.** The fuzzers run beside the linters, which hides most of their time. CI is not yet halved.
