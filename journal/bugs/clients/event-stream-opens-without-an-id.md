# A stream that broke before its first event lost outcomes

`event-stream-opens-without-an-id`. A model tester of the core's protocols found it.

**How it showed.** A standard client had no `Last-Event-ID` to send when it came back, and never got the outcome in
between.

**Cause.** The stream opened with a comment.

**Fix.** A stream that was given no ID opens with one, which fires no event.

**Test.** `ServerTest.ANewStreamOpensWithTheIdToResumeFrom`.
