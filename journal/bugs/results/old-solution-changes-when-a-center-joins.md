# A solution read differently once a center joined

`old-solution-changes-when-a-center-joins`. A model tester of the operator's tools found it.

**How it showed.** The far end of an open tie changed from `center-4` to the newcomer's name, under the same digest.

**Cause.** Names came from today's charter.

**Fix.** A center that had no part in a solution is always called by its ID there. The price: an open tie to a center
that had already left was called by that center's name, and is now called by its ID too.

**Test.** `ServerTest.ATieIsNamedAlikeBeforeAndAfterItsFarCenterJoins`.
