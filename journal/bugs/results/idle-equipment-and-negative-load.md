# Idle equipment, negative load, and powers that are not known

> Dead equipment raised an alarm, and a lost infeed was lost load

Three reports were misleading, on networks of six buses.

| Was | Now |
|---|---|
| The outage of a dark line was `undetermined`, so every center had a red alarm in every cycle | It changes nothing, and is `solved` |
| The loss of an infeed of 80 MW, written as negative load, was 80 MW of lost load in the console | It is lost generation |
| An island with no solution had powers of 0 | They are null |

**Idle equipment.** My first rule kept `undetermined` for an idle element at a bus of an unsolved island. Random networks
showed that this depends on the borders: the owner of an open tie cannot know whether its far end is dark or unsolved.
Now only a live element makes an outage unstudied. That also made two lists of each equivalent needless, of its open ties
and its idle DC ends.

**Negative load.** The lost load of the state shown is summed at each read, and that of each outage was stored. With the
new rule alone, an old solution would have given two figures for one outage. So new results carry a mark, and
those without it are summed as before. The data kept from `7dbb7d4` has such buses.

**Null powers.** A flag beside each 0 would have broken no program, but a sum over the rows would still be silently wrong.
