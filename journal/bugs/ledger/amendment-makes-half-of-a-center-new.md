# An amendment made half of a center new

`amendment-makes-half-of-a-center-new`. A model tester of the operator's tools found it.

**How it showed.** A lone replica got a sibling that did not come up. The center had no majority, and could not amend
again.

**Cause.** Only a majority of new replicas was refused.

**Fix.** If those that stay are no majority, the replica that is asked holds the approval until the new ones' ports
answer. The answer says so, and lists the center as awaited.

**Tried or weighed.** Refusing the amendment would keep a lone replica from ever growing. Refusing the approval would
break the documented order, in which new replicas start just before the last one.

**Cost.** It broke [another order of steps](held-approval-waits-for-a-replica-that-cannot-start.md) at first.

**Test.** `tests/cli/test_growth.py`.
