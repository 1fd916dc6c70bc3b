# A damaged header took two gigabytes

`damaged-blob-header-takes-two-gigabytes`. Model testers of load and stress, and of the design, reported it with two other bugs of memory.

**How it showed.** With one byte of a blob's stated size overwritten, a replica took 2.1 GB. Held to 2 GB, it aborted at
every start.

**Cause.** `decompress` made a string of the stated size before it had checked anything.

**Fix.** It decompresses as a stream. The string starts at eight times the file's size, or the stated size if that is
less, and doubles only when it is full.

**Cost.** A blob that shrinks more than eightfold is copied as it grows.

**Tests.** `RealBlob.*`.
