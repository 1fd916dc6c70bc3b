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

**The fuzzers run beside the linters,** which hides most of their time.

**clang-tidy 22 replaces 19.** The older one matches every check against all of Boost, Protobuf and GoogleTest, and then drops what it
found there. The newer skips system headers. Four sources took 7.8, 9.1, 9.2 and 12.8 CPU-s, against 22.2, 19.4, 23.3 and 33.8.
Every check that ran before still runs. Five that have since joined the `bugprone` group are left out, for reasons that `.clang-tidy` gives.

**Linting beside the tests was not tried.** A replica counts its machine's runnable threads to tell strain from silence, so even
work of idle priority changes what the tests see.
