# A slow hub kept all the traffic

Bug `slow-hub-keeps-all-traffic`, found by a model tester of the core.

**How it showed.** With the first hub's link at 1 Mbit/s, four snapshots of four were refused, while five sound hub
replicas stood by.

**Cause.** Any receipt, however late, showed a hub to be alive. No hub was compared with another.

**Fix.** A member whose oldest parcel is overdue asks the other hubs for a receipt. If one answers at once, the first is
passed over for 8 s, and twice as long each time that it is slow again. Only the first such change sends parcels twice,
since a load that slows each hub in its turn must not be doubled. The script's snapshots took 1.6, 0.4, 0.7 and 0.3 s,
against 0.3 s with no fault.

**Cost.** Under overload members spread over several hubs, and fewer messages share a frame. That was not measured.

**Test.** `Hubs.OneThatIsSlowButNeverSilentIsPassedOverUntilItIsWell`.
