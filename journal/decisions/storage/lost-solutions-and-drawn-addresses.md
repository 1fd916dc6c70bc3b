# Lost solutions, and drawn addresses

> How does a center tell of what it has lost, and which addresses name a host?

Model testers found both. Neither has figures: each was decided by argument, and then tested on real processes.

## A center that has lost all its disks looked well

It was healthy and had no warning. Its old solutions answered "no replica in reach has it now", which asks for a retry.

Health stays 200, since the center can publish, and a load balancer must keep sending to it. Each start already goes through the ledger to record
losses, so that pass now also lists them for `status`, a metric and the message of the 503. The code is not 410, since a backup can still bring a solution back.

The first idea was to count the records that are marked `lost`. That is wrong twice. The mark stays when a backup returns the solution, and a solution
with no record is still served from an archive that outlived the disks. So each is checked for its seal's file, and 64 are checked again every second.

The warning cannot be dismissed. The example alert therefore fires only for an hour after the count rises.

**Not covered.** A blob that every replica held, and that all then lose while their rows survive, is in no record of losses. It is counted only as `blob_damaged`.

## A reboot counted as a move

A host's name included every card's address, also those that the kernel draws at each boot.

| Option | Verdict |
|---|---|
| Leave out every drawn address | A virtual machine with only such a card would have its clone's name, and the clone would not fence it |
| Leave them out where some card has a lasting one | Chosen. A machine with none still waits for all its siblings after a reboot |
| Keep the old name in a file, for the upgrade | A new data disk would lose it, and a new disk is no move |
| Compute the old name too, and accept it from siblings | Chosen. It is the stricter of the two names, so accepting it is safe |
