# A restarted replica rejoined a solve late

Found when `BackPressure.NothingThatIsFinishedIsLostWhenAllReplicasRestartInTurn` failed after a few more probes had moved
the simulator's random draws. It then failed with 11 of 40 seeds.

**Cause.** A replica that starts has missed the announcements, and first asked for them after 0.5 s, unless it was asked
something itself. Until then its siblings gave it no details, so the next restart lost the last copy and outages were
solved again.

**Fix.** It asks at its first tick. The test then passed with each of 100 seeds.
