"""A backup taken under load restores a replica, and `verify` tells a true copy from a doctored one."""

import fcntl
import shutil
import sqlite3
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from hashlib import sha256
from pathlib import Path

import pytest
import zstandard
from steps import publish, told
from stored_voltages import UNIT_PU, is_results, with_changed_voltage

from harness.checker import Assessment
from harness.federation import split
from harness.replica import wait_until

FAILURE, BAD_INPUT = 1, 2


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        yield started


@pytest.fixture(scope="module")
def first(federation):
    return publish(federation, 1, through=federation.one_per_center())


def settings(federation, replica=0):
    return "--config", federation.folder / f"centers/area-1/replica-{replica}.toml"


@pytest.fixture
def backup(program, federation, first, tmp_path):
    program.succeed("backup", *settings(federation), tmp_path / "backup")
    return tmp_path / "backup"


def digest(content):
    return sha256(content).digest()


def blobs(folder):
    return {path: zstandard.decompress(path.read_bytes()) for path in folder.glob("blobs/*/*")}


def blob_holding(folder, part):
    return next((path, content) for path, content in blobs(folder).items() if part in content)


def forge_blob(folder, old, new):
    """Stores a changed copy of the blob that holds `old`. Gives its digest before and after."""
    _, content = blob_holding(folder, old)
    forged = content.replace(old, new)
    name = digest(forged).hex()
    (folder / "blobs" / name[0] / name).write_bytes(zstandard.compress(forged))
    return digest(content), digest(forged)


def forge_ledger(folder, old, new, rechain):
    """Changes the records, with right checksums. An entry is a checksum, the chain and the record."""
    with closing(sqlite3.connect(folder / "rows.db")) as database, database:

        def put(key, content):
            value = digest(content)[:8] + content
            checksum = zlib.crc32(key + bytes([len(key)]) + value)
            database.execute("REPLACE INTO rows VALUES (?, ?, ?)", (key, value, checksum))

        rows = {key: value[8:] for key, value in database.execute("SELECT key, value FROM rows ORDER BY key")}
        chain = bytes(32)
        for key in filter(lambda key: key.startswith(b"ledger/entry/"), rows):
            entry, stated = rows[key].replace(old, new), rows[key][2:34]
            record = entry[36 if entry[35] < 128 else 37 :]
            chain = digest(chain + record) if rechain else stated
            put(key, entry.replace(stated, chain))
        put(b"ledger/head", rows[b"ledger/head"].replace(stated, chain))


def changed_results(folder, first, change_pu):
    """The blob with the voltages: its path, its content, and that with one bus changed, which holds no setpoint."""
    path, content = next((path, content) for path, content in blobs(folder).items() if is_results(content))
    position = next(place for place, bus in enumerate(first.areas[0]["buses"]) if len(str(bus["vm_pu"])) > 12)
    return path, content, with_changed_voltage(content, position, change_pu)


def forge_voltage(folder, first, change_pu, rechain):
    results = forge_blob(folder, *changed_results(folder, first, change_pu)[1:])
    forge_ledger(folder, *forge_blob(folder, *results), rechain)


def complaint(program, federation, folder, *options):
    result = program.run("verify", *settings(federation), 1, "--data", folder, *options)
    assert result.returncode == FAILURE, result
    return result.stderr


def test_a_running_replica_and_its_backup_verify(program, federation, first, backup):
    solved = len(first.solved())
    before = {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    for data in ((), ("--data", backup)):
        options = "--outages", 0, "--digest", first.solution["digest"]
        assert f"{solved} of {solved} solved" in program.succeed("verify", *settings(federation), 1, *data, *options)
    assert before == {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    assert program.run("verify", *settings(federation), 999).returncode == BAD_INPUT


def test_a_changed_file_is_caught_and_left_in_place(program, federation, first, backup):
    path, _, changed = changed_results(backup, first, UNIT_PU)
    path.write_bytes(zstandard.compress(changed))
    assert "does not match its digest" in complaint(program, federation, backup)
    assert path.exists()


def test_a_changed_record_breaks_the_chain(program, federation, first, backup):
    forge_voltage(backup, first, UNIT_PU, rechain=False)
    assert "chain breaks" in complaint(program, federation, backup)


def test_a_rewritten_chain_differs_from_a_neighbours(program, federation, first, backup):
    forge_voltage(backup, first, UNIT_PU, rechain=True)
    assert "not the one given" in complaint(program, federation, backup, "--digest", first.solution["digest"])


def test_a_wrong_voltage_fails_the_equations_though_every_digest_fits(program, federation, first, backup):
    forge_voltage(backup, first, 1e-3, rechain=True)
    assert "the power balance of bus" in complaint(program, federation, backup)


def test_restore_overwrites_nothing_and_takes_only_its_own_backup(program, federation, backup, tmp_path):
    for replica, folder, cause in ((0, backup, "not empty"), (1, backup, "of area-1/0"), (0, tmp_path, "not a folder")):
        result = program.run("restore", *settings(federation, replica), folder)
        assert (result.returncode, cause in result.stderr) == (BAD_INPUT, True), result
    assert backup.stat().st_mode & 0o077 == 0


@pytest.fixture
def spare(federation, tmp_path):
    """The center's folder on another machine, with no data."""
    shutil.copytree(federation.folder, tmp_path / "spare", ignore=shutil.ignore_patterns("data"))
    return tmp_path / "spare/centers/area-1"


def test_stored_data_needs_no_good_certificate_or_token(program, backup, spare, tmp_path, monkeypatch):
    config = "--config", spare / "replica-0.toml"
    monkeypatch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
    monkeypatch.setenv("FAKETIME", "+3y")
    assert "'certificate' expired" in program.run("node", *config).stderr
    program.succeed("restore", *config, backup)
    for file in (*spare.glob("keys/replica-*"), *spare.glob("keys/*.token")):
        file.unlink()
    program.succeed("backup", *config, tmp_path / "again")
    program.succeed("verify", *config, 1, "--data", tmp_path / "again")


@pytest.fixture
def copy_of_the_data(backup, spare):
    return Path(shutil.copytree(backup, spare / "data/replica-0"))


def lose_all_blobs(folder, first):
    shutil.rmtree(folder / "blobs")
    (folder / "blobs").mkdir()


def damage_one_blob(folder, first):
    path, *_ = changed_results(folder, first, 0)
    path.write_bytes(path.read_bytes()[:-1])


def miss_the_solution(folder, first):
    """As a replica does that has the ledger's record, and has yet to hear from its siblings."""
    with closing(sqlite3.connect(folder / "rows.db")) as database, database:
        database.execute("DELETE FROM rows WHERE key >= ? AND key < ?", (b"vault/r/s", b"vault/r/t"))


def confirm_another_submission(folder, first):
    """As a disk has that an override passed over. A record names its submission before its other blobs."""
    with closing(sqlite3.connect(folder / "rows.db")) as database:
        query = "SELECT value FROM rows WHERE key >= ? AND key < ? ORDER BY key DESC"
        (record,) = database.execute(query, (b"vault/r/s", b"vault/r/t")).fetchone()
    submission = min((each for each in map(digest, blobs(folder).values()) if each in record), key=record.index)
    forge_ledger(folder, submission, digest(b"other readings"), rechain=True)


@pytest.mark.parametrize("harm", [lose_all_blobs, damage_one_blob, miss_the_solution, confirm_another_submission])
def test_a_backup_that_would_not_be_whole_fails(program, first, spare, copy_of_the_data, tmp_path, harm):
    harm(copy_of_the_data, first)
    result = program.run("backup", "--config", spare / "replica-0.toml", tmp_path / "partial")
    assert (result.returncode, "snapshot 1" in result.stderr) == (FAILURE, True), result
    assert not list(tmp_path.glob("partial*"))


def test_records_that_arrive_during_a_backup_are_restored(program, first, backup, spare, copy_of_the_data, tmp_path):
    config = "--config", spare / "replica-0.toml"
    miss_the_solution(copy_of_the_data, first)
    with ThreadPoolExecutor(1) as pool:
        copying = pool.submit(program.succeed, "backup", *config, tmp_path / "late")
        wait_until(lambda: copying.done() or list(tmp_path.glob("late.*/format")), "the rows have been copied")
        with closing(sqlite3.connect(copy_of_the_data / "rows.db")) as database, database:
            database.execute("ATTACH ? AS whole", (str(backup / "rows.db"),))
            database.execute("INSERT INTO rows SELECT * FROM whole.rows EXCEPT SELECT * FROM rows")
        copying.result()
    shutil.rmtree(copy_of_the_data)
    assert program.run("restore", *config, tmp_path / "late").stderr == ""
    program.succeed("verify", *config, 1)


def test_verify_fails_for_whatever_a_restore_would_lack(program, federation, first, backup):
    for path in blobs(backup):
        content = path.read_bytes()
        path.unlink()
        assert program.run("verify", *settings(federation), "--data", backup).returncode == FAILURE, path
        path.write_bytes(content)
    assert "records and blobs of all" in program.succeed("verify", *settings(federation), "--data", backup)
    miss_the_solution(backup, first)
    assert "would not be restored" in complaint(program, federation, backup)


def test_files_that_have_lost_their_record_are_restored_all_the_same(program, first, backup, spare):
    miss_the_solution(backup, first)
    assert "NOT WHOLE" in program.run("restore", "--config", spare / "replica-0.toml", backup).stderr
    assert sorted(blobs(spare / "data/replica-0").values()) == sorted(blobs(backup).values())


def test_what_is_left_can_be_kept_on_request_and_restored(program, first, spare, copy_of_the_data, tmp_path):
    config = "--config", spare / "replica-0.toml"
    damage_one_blob(copy_of_the_data, first)
    kept = program.run("backup", *config, tmp_path / "partial", "--allow-incomplete", 1)
    shutil.rmtree(copy_of_the_data)
    for result in kept, program.run("restore", *config, tmp_path / "partial"):
        assert (result.returncode, "NOT WHOLE" in result.stderr) == (0, True), result


def test_a_mount_point_is_filled_and_not_replaced(program, backup, spare, tmp_path):
    config = "--config", spare / "replica-0.toml"
    data, stick = spare / "data/replica-0", tmp_path / "stick"
    for command, source, disk in (("restore", backup, data), ("backup", stick, stick)):
        (disk / "lost+found").mkdir(parents=True)
        (disk / "unfinished-copy/blobs").mkdir(parents=True)
        inode = disk.stat().st_ino
        program.succeed(command, *config, source)
        assert (disk.stat().st_ino, (disk / "unfinished-copy").exists()) == (inode, False)
        assert all((disk / name).stat().st_mode & 0o077 == 0 for name in ("blobs", "rows.db"))
        program.succeed("verify", *config, 1, "--data", disk)
        assert "not empty" in program.run(command, *config, source).stderr


def test_restore_keeps_out_of_a_folder_that_a_starting_replica_holds(program, backup, spare):
    (spare / "data/replica-0").mkdir(parents=True)
    with (spare / "data/replica-0/lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert "another process" in program.run("restore", "--config", spare / "replica-0.toml", backup).stderr
    assert not (spare / "data/replica-0/rows.db").exists()


def test_a_replica_restored_from_a_backup_taken_under_load_catches_up(program, federation, first, tmp_path):
    replica = federation.replicas[0]
    with ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(lambda: [publish(federation, snapshot) for snapshot in range(2, 8)])
        backups = []
        while len(backups) < 2 or not publishing.done():
            backups.append(tmp_path / str(len(backups)))
            program.succeed("backup", *settings(federation), backups[-1])
        publishing.result()
    for backup in backups[:: len(backups) // 4 + 1]:
        program.succeed("verify", *settings(federation), 1, "--data", backup, "--outages", 1)
    federation.kill(replica)
    shutil.rmtree(replica.data_dir)
    missed = publish(federation, 8, through=federation.one_per_center(1))

    program.succeed("restore", *settings(federation), backups[len(backups) // 2])
    assert blobs(Path(replica.data_dir))
    program.succeed("verify", *settings(federation), 1)
    federation.restart([replica])
    through = federation.one_per_center()
    assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 8
    assert [told(Assessment(through, snapshot)) for snapshot in (1, 8)] == [told(first), told(missed)]
    publish(federation, 9, through=through)
