# Six tabs of the console froze

`six-console-tabs-freeze`. A model tester of the clients and files found it.

**How it showed.** With a sixth tab on one replica, all stopped updating.

**Cause.** Each tab held an event stream, and a browser opens only six connections to a host.

**Fix.** The tab that holds a Web Lock keeps the stream, and tells the others over a broadcast channel. When it closes,
the next takes over. Polling faster was the other way, but a browser slows the timers of a hidden tab.

**Test.** `test_eight_tabs_of_one_replica_all_update`, in Chromium.
