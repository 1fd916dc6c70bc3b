# An operator's upgrade to 0.9.0

> Does the hand-over keep its promises for somebody who follows the manual, and are the replaced tests as strict?

This is the work of a model tester, which wrote none of the code. Its client used only Python's standard library. The
reference was what the real 0.8.0 had answered before the upgrade, field by field and without a tolerance. A feed, readers of
`latest` and followers of the events ran through the rolling upgrades. Afterwards each replica was asked for every recorded
answer, and a share of the confirmed submissions again. Federations had 3 or 4 centers and about 150 buses, on three busy
cores, so the times say little about a larger one.

| Tried | Result |
|---|---|
| A rolling upgrade with `--settle`, three replicas rolled back and upgraded again | 1,521 reads the same. Readers waited 1.3 s at most. Tokens, the audit log, forecasts, the advisory setting and history stayed |
| 185 small models, among them those of the tests of switches, schemes and taps, with all replicas restarted at once | Every state, alarm and cause the same, `verify` passed, and the same readings were published again |
| 8 runs with replicas killed, paused, emptied or rolled back around the activation, with and without hubs | Nothing lost or refused. The slowest snapshot took 12.3 s, which includes the client's waits of 4 s at paused replicas |
| 8 runs with centers of one or two replicas, killed or paused for up to 12 s just after it | Nothing lost or refused |
| A center, two of its replicas, or all replicas cut off for 14 s just after it, also at a round trip of 0.4 s | The same solutions everywhere. This used the tests' own network and client |
| `up`, `down`, `backup`, `restore`, `archive`, an amendment and a center's growth in mid-upgrade. Approvals on both sides of the activation | All worked |
| One center, and then all, restored from backups of 0.8.0 after the activation | They caught up, or activated again |
| Detail that had expired in archives under 0.8.0, with every disk and archive then replaced in turn | Still served |
| A federation that was held at protocol 8 | It went to 10, directly or through 9 |
| SIGTERM at 60 random moments of a start, and at the hand-back | None was lost |
| Forecasts and the advisory setting without a rank: repeated, late, racing, and at a replica that had missed the first | None replaced another. A late first one can make a ranked one fail with 409, which its client sees |

## Found

- **A slip in `keys/` in the minute before the activation did not hold it back.** The replica then exited as it handed back.
  Only the program, the settings and the charter were watched, and by a time that `chmod` does not change. With the cure, all
  five slips that were tried hold it back.
- **A mended disk stayed unhealthy for good,** if every replica had refused the same file.
  [That entry](../../bugs/storage/read-only-disk-passes-for-healthy.md) has the cure.

After both cures, the rolling upgrade, the models and 5 more runs with faults were repeated, with no find.

A wrong guess was that a lack of inodes should count as a full disk. It is an ailment on purpose, so that change was dropped.

## The replaced tests

| What had gone | Now |
|---|---|
| Solutions and studies on both sides of a live activation keep their rules | Restored with a rule of 0.9.0. It fails if that rule is applied to old solutions |
| After the activation every replica gets the new form of message. Only its absence before was still asked | Restored |
| A snapshot under way at the activation is not refused | Restored for one that some centers have submitted. Its 24 seeded timings are not, and the tests under load meet such moments only by chance |
| Detail that only a lost archive had gets 410. One case of that test did not depend on a rollback | Restored |
| A study beyond the slack's bound showed nothing, and now shows its other outages | Also asks that the list of outages has no margin or overloaded tie for those withheld |
| A forecast of 0.7.0 that was refused can be given again | Not restored, since the kept one is too far ahead to be given |

The other deleted tests ran beside 0.7.0, or have twins. The tests of inherent limits ask more than the expected failures did.
