"""A replica's `federation.toml` may fall behind the ledger, and a center may leave. Neither may give a stale answer."""

import shutil
from contextlib import ExitStack, suppress

from amendments import amend, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from interconnection import Interconnection, ring

from harness.replica import wait_until


def health(replica):
    with suppress(OSError):
        return replica.call("GET", "/v1/health").json().get("message", "")
    return ""


def test_a_folder_from_before_the_center_grew_gives_no_old_latest(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        first, *others = federation.replicas
        federation.must_publish(1)
        rebuilt = federation.pack("area-1", 0, tmp_path / "spare")
        program.succeed("backup", "--config", first.settings, tmp_path / "backup")

        cards, draft = write_cards(federation), tmp_path / "next.toml"
        program.succeed("place", first.folder, 1, next(free_addresses()))
        program.succeed(*draft_command(federation, cards, draft))
        for center in federation.centers:
            program.succeed("approve", federation.center_folder(center), draft)
        federation.replicas.append(federation.pack("area-1", 1, tmp_path / "new"))
        (tmp_path / "new/federation.toml").write_text(draft.read_text())
        federation.start(federation.replicas[-1:])
        await_adoption(draft, federation.replicas)
        federation.must_publish(2)

        federation.kill(first, *others)
        program.succeed("restore", "--config", rebuilt.settings, tmp_path / "backup")
        federation.replicas[0] = rebuilt
        federation.start([rebuilt])
        wait_until(lambda: "serves the solutions" in health(rebuilt), "its storage has caught up")
        assert rebuilt.call("GET", "/v1/solutions/latest").status == 503
        assert rebuilt.get("/v1/solutions/latest?allow_stale=true")["possibly_stale"]
        assert rebuilt.get("/v1/solutions/1")["solution"]["snapshot"] == 1

        federation.start(others)
        await_adoption(draft, federation.replicas)
        assert rebuilt.get("/v1/solutions/latest")["solution"]["snapshot"] == 2


def test_a_charter_that_could_not_be_saved_is_saved_later(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica = federation.replicas[0]
        charter = replica.folder.parents[1] / "federation.toml"
        obstacle = charter.with_name(f"federation.toml.new{replica.pid}")
        (obstacle / "in-the-way").mkdir(parents=True)
        program.succeed("renew", federation.center_folder("area-3"), "--authority")
        amend(federation, write_cards(federation), tmp_path / "next.toml")
        assert any("is not saved" in warning for warning in replica.get("/v1/status")["warnings"])

        shutil.rmtree(obstacle)
        wait_until(lambda: charter.read_text() == (tmp_path / "next.toml").read_text(), "the charter is saved")
        assert not any("is not saved" in warning for warning in replica.get("/v1/status")["warnings"])


def test_a_center_that_has_left_serves_nothing(program, tmp_path):
    with ExitStack() as cleanup:
        grid = Interconnection(program, tmp_path, cleanup)
        grid.found()
        grid.publish()
        cards = [shutil.copy(card, tmp_path / f"founder-{place}.toml") for place, card in enumerate(grid.cards())]
        leaver = grid.rooms.pop(3)
        grid.rebuild(ring([1, 2]))
        grid.adopt(grid.draft("--without", leaver.name), [1, 2])
        for replica in leaver.replicas:
            wait_until(lambda each=replica: "has left the federation" in health(each), "it says that it has left")
            for path in ("latest", "latest?allow_stale=true", "1", "1/area"):
                assert replica.call("GET", f"/v1/solutions/{path}").status == 503

        result = program.run("federate", *cards, "--amend", grid.rooms[1].charter, "--out", tmp_path / "return.toml")
        assert (result.returncode, "area-3 has left, and its ID 3 stays taken" in result.stderr) == (2, True)


def test_a_center_that_has_left_returns_under_its_name(program, tmp_path):
    with ExitStack() as cleanup:
        grid = Interconnection(program, tmp_path, cleanup)
        grid.found()
        grid.publish()
        for leaving, returning in ((3, 4), (4, None)):
            del grid.rooms[leaving]
            grid.rebuild(ring([1, 2]))
            grid.adopt(grid.draft("--without", "area-3"), [1, 2])
            grid.publish()
            if returning:
                grid.names[returning] = "area-3"
                grid.rebuild(ring([1, 2, returning]))
                shutil.copy(amendment := grid.draft(), grid.rooms[returning].charter)
                grid.adopt(amendment, [1, 2])
                grid.publish()
        replica = grid.rooms[1].replicas[0]
        listed = [replica.get(f"/v1/solutions/{each}/contingencies?center=area-3")["matching"] for each in (1, 2, 3, 4)]
        assert listed == [2, 0, 2, 0]
