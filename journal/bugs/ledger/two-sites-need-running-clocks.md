# A primary site that had slept still held its lease

Bug `two-sites-need-running-clocks`. A model that tested 0.9.0 found it.

**How it showed.** A primary site whose monotonic clock had stopped gave an old `latest` as current for 10 s after a takeover.

**Cause.** Linux stops that clock while the machine is suspended.

**Fix.** Leases, the wait for them and the freshness of tokens go by `Runtime::since_boot`, which is `CLOCK_BOOTTIME`.

**Not cured.** A hypervisor that stops a guest's clocks as well still breaks the assumption.

**Test.** `PrimarySite.HasNoLeaseLeftAfterItsMachinesHaveSlept` in `tests/round/site_takeover_test.cpp`. No real machine was suspended.
