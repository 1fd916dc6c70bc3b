# Notes on many alarms took gigabytes

`notes-on-many-alarms-take-gigabytes`, found by a model that tested 0.9.0.

**How it showed.** Five notes of 1,000 bytes on 12,000 alarms took a replica from 108 MB to over 2 GB.

**Cause.** The text was copied into each alarm, and the book is copied, written and sent whole.

**Fix.** The book has the text of each acknowledgement in force once. The same case now goes from 138 to 187 MB.

**Test.** `tests/api/test_acknowledgements.py`.
