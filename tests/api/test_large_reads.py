"""Reads that would need much memory."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

from deployment import Deployment, synth, with_rows
from open_bugs import promised

from harness.browser import chromium
from harness.replica import wait_until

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
