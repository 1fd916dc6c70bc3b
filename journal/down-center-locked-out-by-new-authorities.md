# A center that missed the new authorities of all others cannot rejoin by itself

Bug `down-center-locked-out-by-new-authorities`, found by a model tester of the fixes to rounds, links, keys and amendments.
It is open.

**How it showed.** A center approved an amendment in which both others changed their authorities, and lost power. When it
returned they had renewed their certificates. It refused them all, and nobody could publish.

**Cause.** An amendment travels only over connections, which the old charter's authorities authenticate.

**Not fixed.** No cure was tried. One needs a link from the old authority to the new, such as a cross-signature, which a lost
key cannot make, or `renew` must refuse while a center lacks the charter. [The guide](../docs/joining.md#keys) gives the way
out: copy the adopted charter to that center.

**Tests.** `tests/bugs/test_down_center_locked_out_by_new_authorities.py` shows the bug, and that the way out works.
