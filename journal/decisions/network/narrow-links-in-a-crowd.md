# Narrow links in a crowd

> What fed on its own overload when a tenth of the members had a tenth of the link?

On 300 machines, the ledger's 900 short decisions took 2 s to leave a replica whose core was idle. Three things were found to make a full link fuller:
the uplink's estimate fell again for the repeats of one overflow, a stall on a full link began a detour, and the ledger repeated a long record while it was still queued.
