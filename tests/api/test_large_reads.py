"""Reads that would need much memory."""

import json
import re
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

from deployment import Deployment, synth, with_rows
from open_bugs import promised

from harness.browser import chromium
from harness.replica import at_once, wait_until

MOST_BYTES = 192 << 20
"""Its three million violations take 45 MB as they are stored, and 140 MB for each copy that is parsed."""
RATINGS = slice(5, 8)


def rate_in_per_unit(branches):
    for row in branches:
        row[RATINGS] = [f"{float(rating) / 100:.4f}" for rating in row[RATINGS]]


def read_and_forget(replica, path):
    with closing(replica.connect()) as connection:
        connection.request("GET", path, headers={"Authorization": f"Bearer {replica.token}"})
        answer = connection.getresponse()
        while answer.read(2**20):
            pass
        return answer.status


def peak_bytes(replica):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{replica.pid}/status").read_text())[1])


def chain_with_a_bypass(folder, buses, outages):
    """Each outage takes out the bypass, and so overloads every line of the chain."""
    bus = [f"{n} {3 if n == 1 else 1} {300 * (n == buses)} 0 0 0 1 1 0 220 1 1.2 0.8" for n in range(1, buses + 1)]
    lines = [(1, buses, 0.02, 400), *((n, n + 1, 0.00005, 200) for n in range(1, buses))]
    tables = {
        "bus": bus,
        "gen": ["1 300 0 999 -999 1 100 1 900 0"],
        "branch": [f"{start} {end} 0 {x} 0 {rating} 0 0 0 0 1 -360 360" for start, end, x, rating in lines],
    }
    text = "".join(f"mpc.{name} = [\n" + ";\n".join(rows) + ";\n];\n" for name, rows in tables.items())
    (folder / "snapshots").mkdir(parents=True)
    (folder / "case.m").write_text(f"function mpc = chain\nmpc.version = '2';\nmpc.baseMVA = 100;\n{text}")
    (folder / "snapshots/1.csv").write_text(f"table,element,field,value\nbus,{buses},pd,300\n")
    listed = "".join(f"fault {n},branch,1\n" for n in range(outages))
    (folder / "contingencies.csv").write_text(f"id,kind,element\n{listed}")
    return folder


def read_first_event(replica, last_event_id):
    with closing(replica.connect()) as connection:
        headers = {"Authorization": f"Bearer {replica.token}", "Last-Event-ID": last_event_id}
        connection.request("GET", "/v1/events?alarms=true", headers=headers)
        return json.loads(next(line for line in connection.getresponse() if line.startswith(b"data:"))[5:])


def test_many_readers_of_long_lists_take_little_more_than_one(program, tmp_path):
    study = chain_with_a_bypass(tmp_path / "study", buses=1001, outages=600)
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 300)
    (replica,) = federation.replicas
    replica.set("threads", 16)
    solutions = range(1, 7)
    with federation.running():
        for snapshot in solutions:
            federation.must_publish(snapshot)
        federation.kill(replica)
        federation.restart([replica])
        assert read_and_forget(replica, "/v1/solutions/1/area?lists=violations") == 200
        assert replica.get("/v1/solutions/2/alarms?limit=0")
        most = 2 * peak_bytes(replica)

        same = ["/v1/solutions/latest/area?lists=violations"] * 24
        assert set(at_once(same, lambda path: read_and_forget(replica, path))) == {200}
        others = [f"/v1/solutions/{each}/{call}" for each in solutions for call in ("area?lists=violations", "alarms")]
        assert set(at_once(others, lambda path: read_and_forget(replica, path))) == {200}
        assert read_first_event(replica, "0")["alarms"]
        assert peak_bytes(replica) < most


def test_a_solution_with_millions_of_violations_is_read_in_bounded_memory(program, tmp_path):
    """A read is answered in bounded memory, or refused with the reason."""
    study = synth(program, tmp_path, "--areas 3 --buses 14000 --ties 100 --contingencies 3000")
    (study / "case.m").write_text(with_rows((study / "case.m").read_text(), "branch", rate_in_per_unit))
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 300)
    largest = max(federation.replicas, key=lambda replica: len(replica.model()))
    with ThreadPoolExecutor() as pool, federation.running():
        federation.must_publish(1)
        federation.kill(largest)  # So that it holds nothing of the solve.
        federation.restart([largest])

        before = largest.anonymous_bytes()
        read = pool.submit(read_and_forget, largest, "/v1/solutions/latest/area")
        while not wait([read], 0.02).done:
            promised(largest.anonymous_bytes() - before < MOST_BYTES, f"one read takes over {MOST_BYTES >> 20} MB")
        read.result()

        refusal = largest.call("GET", "/v1/solutions/1/area?lists=violations")
        assert (refusal.status, "ratings" in refusal.json()["message"]) == (413, True)
        key = largest.get("/v1/solutions/1/contingencies?status=solved&limit=1")["contingencies"][0]["key"]
        assert largest.get(f"/v1/solutions/1/area?contingency={key}&lists=violations")["violations"]
        assert largest.get("/v1/solutions/1/area?lists=buses")["buses"]

        base = largest.get("/v1/solutions/1/area?lists=base_violations")["base_violations"]
        assert {each["contingency"] for each in base} == {None}
        assert largest.get("/v1/solutions/1/alarms?limit=0")["alarms"]["after_outages"]["worst_loading_percent"] > 120
        assert "ONLY THE BASE CASE'S" in program.succeed("show", largest.folder)
        exported = program.run("export", largest.folder, "--csv", tmp_path / "tables")
        assert (exported.returncode, "the base case's alone" in exported.stderr) == (1, True)
        assert len((tmp_path / "tables/violations.csv").read_text().splitlines()) == 1 + len(base)
        with chromium() as browser:
            browser.get(f"{largest.url}/#token={largest.token}")
            wait_until(lambda: "ARE NOT LISTED" in browser.find_element("id", "alarms").text, "the console says so")
            assert "Solution 1," in browser.find_element("id", "solution").text
