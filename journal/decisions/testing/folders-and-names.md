# Folders and names

> What was moved and renamed, what do the old words mean, and why are headers not precompiled?

**Problem.** `grid` had 43 units side by side, `store` 42 and `node` 28, and a newcomer could not tell where a control or a format goes.
Classes had private names such as vault, desk and haste, and "conductor" meant something other than a wire. One schema held every peer
message, and one header every constant of the solver, so most changes rebuilt most of the program.

**Decision.** One script moved and renamed, in 680 files, and the same script carried unfinished work over. Stored keys, metrics, log events
and the API keep their names, so rows still begin with `vault/`. Older entries of this journal use the old words:

| Was | Is |
|---|---|
| vault; shelf; patrol; sweep | replicated store; blob index; database scrub; garbage collector |
| desk; hindrance; horizon | client service; unready reason; read watermark |
| crew; post; errand; roll | intra-center; outbox; call kind; announcement set |
| library; brief; testimony; stranded | model cache; base summary; timeout report; isolated |
| excuse, in a response | decline reason |
| haste; countdown | cancellation level; cancellation timer |
| conductor; offshoot; the folder `lanes` | driver; hard-outage task; `batch` |
| conduit; whereabouts; contact | peer channel; replica discovery; replica client |

A replica is still *excused*, since `/v1/status` says so. *Coordinator* is the usual word in decomposition methods, and stays.

**Top-level folders for the transport, identity and disk** were considered. Certificates and settings include each other, and the transport needs both and the metrics.
Parting them is a change of design, so they became subfolders, in the namespaces that they had.

**Precompiled headers lost.** One header of the standard library, fmt and Protobuf, with GCC 12 at `-O2`; CPU seconds, one run each:

| File | Without | With |
|---|--:|--:|
| `store/catalog` | 2.3 | 1.2 |
| `solver/continuation/tracer` | 3.1 | 2.5 |
| `solver/batch/owner` | 3.6 | 3.8 |
| `round/work` | 4.3 | 3.4 |
| `node/service/intake` | 5.4 | 3.7 |

That is a fifth, for 120 MB for each set of flags, and it hides missing includes. ccache was taken in its place: it spares all of a file that has not changed.
