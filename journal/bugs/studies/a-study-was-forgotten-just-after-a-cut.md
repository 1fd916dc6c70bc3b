# A study was forgotten just after a cut

**How it showed.** `Study.AllEndWellWhileAMinorityOfEachCenterIsPausedOrCutOff` failed at seed 25 with "pending". Of seeds 1 to 200, 91, 173 and 176 failed too.

**Wrong guesses.** A hang, and one of the recent changes to saved orders, shared ends or the span. A trace of seed 25 showed that the study had ended well at two replicas, and that the third had dropped it. The test prints "pending" for an unknown study too. The faulty lines are also in 0.9.0.

**Cause.** A replica that had been cut off learnt from the register which end was chosen, and polled its siblings for that outcome. The store reached them again before the poll did. The replica took the empty poll to mean that nobody held the outcome, and forgot the study until its next catch-up.

**Fix.** A majority holds an outcome before it is chosen, so only a majority can tell that it is gone. With fewer replies the replica keeps the study and asks again. The other polls of siblings that end a study already count their replies.

**Cost.** A replica that is cut off at that moment keeps polling, with pauses of up to 1.65 s.

**Test.** The same one, unchanged. Seeds 1 to 200 pass.
