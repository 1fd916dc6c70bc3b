# A returning replica took a retired key until it heard better

`retired-key-taken-until-the-news-arrives` is what was left of [a find](retired-key-let-in-by-a-returning-replica.md) by a model tester of the
operator's tools. A replica that was down during `retire` took the old key for its sibling if that reached it first, or alone.

**Cause.** The news came over connections that had been admitted already, and nothing waited for it.

**Fix.** A greeting carries the newest certificates of the receiver's center. A replica that has just started exchanges greetings with a
sibling, but opens no connection until it has been greeted by some other replica: the other sibling, or one of any center. Since the news is in
the greeting, two siblings vouch for each other without being admitted first.

That takes no availability, because a start with a sibling absent needs the other centers as witnesses anyway. The exception is
`recover`, which now also lets the sibling in, and lists that among its risks. A center of two does not wait, since `retire` fails unless it
reaches the only sibling. Nor does the new run after an amendment.

**What cannot be mended.** The other replica may have missed the retirement too, and a running replica that is cut off with the thief sees just
what it would see beside its true sibling. Refusing that would stop every center that is cut off with one replica down.

**Cost.** A start connects to its first sibling up to 0.4 s later. About 2 kB more in each greeting.

**Test.** `tests/node/test_keys_and_tokens.py`.
