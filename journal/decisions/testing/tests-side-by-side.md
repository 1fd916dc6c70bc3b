# Running the Python tests side by side, and keeping open bugs in them

CI took 30 minutes, most of it in Python tests that ran one at a time, and it had to hold a new test for each of some
ninety bugs. Those tests mostly wait for deadlines and timeouts, so they share a machine well.

## Ports

| Option | Verdict |
|---|---|
| Leave it to `split`, which picks a free run of ports at random | A killed replica's ports look free until it starts again. Two tests would meet now and then. |
| A range for each worker, passed as `--base-port` | `demo`, the benchmarks and the tests of `split` itself pick their own, and every new test would have to know the rule. |
| A network namespace for each worker | Chosen. No test changes, and the ephemeral range is the worker's own too. Where namespaces are not allowed, the tests run one at a time. |

There is one worker for two cores, which is what one test had on the smallest machine. The tests of a file that share a
fixture stay on one worker, in their order. pytest-xdist may run tests off the main thread, where `signal.signal` fails,
so the harness sets its SIGTERM handler only on the main thread.

## What it gained

Measured once, with 16 workers on 23 cores that others kept busy (a load average of 25 to 75). All 462 tests passed.

| | Seconds |
|---|---|
| All tests, added up | 1,600 |
| Side by side | 752 |
| Of that, `tests/history` on its one worker: the run | 188 |
| The same: its 116 forgeries, one after another | 559 |
| Those forgeries in a pool of 11 processes, measured apart | 75 |

The first guess was that the run of `tests/history` would be the longest part. It was the forgeries, each of which checks
the whole record again. With the pool, the run and the forgeries come to under five minutes, and all else ends sooner.

The linters still run after the tests. Beside them they would save a few minutes, but clang-tidy is given as many jobs as
the memory holds, and the fault tests have deadlines.

## Open bugs

Each has a file in `tests/bugs`, marked with `open_bug`. Only `BrokenPromise` counts as the expected failure, so a test
that cannot set its scene fails the run. The mark is strict, so a cure fails the run until the mark is removed, except
where a race decides. `tests/repository` holds the README's known issues to these marks.

The tests are scaled down from the cases that first showed the bugs, by shorter deadlines, slower links and fewer centers.
Each was seen to fail at its own assertion. Twenty-two were also seen to pass with the trigger left out.

- `catch-up-never-ends-on-a-slow-link` passed at first, with four snapshots on a link that carries them in 30 s. It now has
  one large blob, which alone takes longer than a call may.
- Rounding decides `margin-depends-on-the-last-snapshot` and `solvable-outage-undetermined-by-the-cut`. With the loads
  changed by a few parts in ten million, the first showed in 9 starts of 10, and the second in 7 of 9. Both try ten starts.

Side by side, four tests of the archive failed in one run, with a restarted replica that never became healthy. It had exited,
since its folder was locked: the harness took a killed process for gone once its command line was empty, while a thread
still held the lock. That showed twice in some 200 restarts on a busy machine. It now waits for the last thread, and 464 restarts passed.
