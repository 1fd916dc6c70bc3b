# One read exhausted the memory

`one-read-exhausts-memory`. A model tester of load and stress found it.

**How it showed.** With ratings in per unit, a solution had millions of violations, and one read took a replica to 6 GB.

**Cause.** All were expanded and written into one string, whichever lists were asked for.

**Fix.** One answer lists at most a million, and past that is refused with 413 and the likely cause. They are then not
expanded, so the other lists and each outage's view still work. Streaming would have needed no limit, but a client can
do little with 2 GB of JSON.

**Cost.** A solution past the limit used to be readable on a large machine.

**It came back.** The solve alone took 1.7 GB and a read 1.6 GB, so the two together passed 2 GB in some runs. Both held
every violation as a parsed message, at four times its stored size. The read did so twice, since moving a message onto
an arena copies it. Findings now stay serialised, in the same stored bytes, and are parsed one outage at a time. In one
run of the tester's script the solve took up to 1.2 GB, and a read 0.45 to 0.8 GB.

**Test.** `tests/api/test_large_reads.py`.
