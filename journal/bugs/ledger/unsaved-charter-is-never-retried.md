# A charter that met a full disk was never saved again

`unsaved-charter-is-never-retried`, found by a model tester of the core's protocols.

A replica tried once to write `federation.toml`, left its draft behind, and said nothing in `status`. If its center had
grown from one replica meanwhile, its next start [gave an old `latest`](old-charter-file-makes-latest-go-back.md). The
file had been taken for a mere shortcut, but the store and the commands read the center's size from it.

Each run now compares the file with its ledger's charter, and tries every second until they agree. `status` warns
meanwhile, and a draft that fails is removed. It costs nothing once the file is saved.

Test: `test_a_charter_that_could_not_be_saved_is_saved_later` in `tests/cluster/test_charter_file.py`.
