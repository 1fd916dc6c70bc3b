# A refusal turned from unreachable to late

Bug `lone-refusal-turns-late`, shown by a model tester's record of clients' requests, in ten minutes of faults.

**How it showed.** The federation split in two. One center refused an ID of its own alone, as `unreachable`. After the
cut the ledger recorded `late`.

**Cause.** The others first heard of the ID after the cut, and had found nobody unreachable.

**Fix.** A timeout report says whether its center has refused alone. The ledger then keeps that reason, even if a later
snapshot has been published meanwhile. The list of missing centers is still the federation's, since a center that is cut
off can only name all the others.

**Tests.** `Refusal.KeepsTheReasonThatACenterGaveAlone`. `Refusal.CutOffCenterRefusesAloneAndBlamesNobodyWhenItReturns`
had expected this very change of reason, and now expects `unreachable`.
