# Groups that work against each other

Each test of the limit rules took a group for one plant. Comparing cuts, and the two solve paths, on random networks with controls showed
three places where that hides something.

| Seen | Cause | Cure |
|---|---|---|
| The base state depended on the cut in 11 of 1,500 networks with series capacitors, by up to 0.078 pu | The test for opposed plants looked between the units' own buses. Their transformers outweigh a capacitor between the buses that they regulate | Regulated buses count as plants there |
| The fast path called 2 of 30,754 outages `connected`, where the curve turns | One member reaches its own limit, and more output from the other lowers the regulated voltage. At the base case's shares the group's gain is positive | When a group switches, and a member is distant or has lost a line, each member's gain is tested. That sent 12 more outages to the general path |
| The same for 1 of 30,192 with series capacitors | A group in another area leaves its limit halfway along the curve, and is back at the end. The linear bound proved that end, and so nobody tested the group | A small area with both groups and a series capacitor is always evaluated |

In two more the general path is the one in error: its curve is unbroken, but its chain of links is not.

The third was first taken for the second, but testing the members of every group near a capacitor changed nothing.

**Tests.** `Controls.TheBaseStateOfOpposedGroupsIsTheSameInEveryCut`, `Controls.ACurveThatTurnsInsideAGroupIsNotConnected`.
