# A replica whose disk hung never answered a read

`hung-disk-stays-healthy-and-never-answers`. A model tester of the core found it.

**How it showed.** With one replica's file system frozen, a read of an old solution there got no answer, though both
siblings had it and health was 200.

**Cause.** A search turned to the siblings, and started its timers, only once the replica's own disk had answered.

**Fix.** A read asks the siblings after 2 s, or after 100 ms while an earlier read is overdue. It still takes its own
disk's answer if that comes first, and gives 503 if nobody has answered 10 s later.

**Not cured.** The replica still calls itself healthy, and keeps in memory the blobs that wait to be written. A hang in a
read of the rows stops the whole process, like a pause.

**Cost.** A disk that is merely slow causes a copy over the center's network.

**Test.** `LostBlobs.ADiskThatHangsIsPassedOverAndNoReadWaitsForEver`.
