"""A read is answered in bounded memory, or refused with the reason."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

from deployment import Deployment, synth, with_rows
from open_bugs import promised

MOST_BYTES = 2**29
"""A quarter of the machine that the docs ask for. The replica is killed when it has grown by so much."""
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
