"""Centers that are founded each on its own file, with an importer running at each."""

import re
import shutil
from contextlib import ExitStack, contextmanager

from importing import Watcher, flows_in

from harness.federation import Federation
from harness.replica import at_once


class OwnCenter(Federation):
    def up(self):
        super().up("--only", self.folder.parent.name)


@contextmanager
def federated(program, folder, names, *settings):
    """By name, a center on the model in `folder / name / "model"`. Only cards and the charter pass between them."""
    for index, name in enumerate(names, 1):
        own = folder / name
        program.succeed(
            *("init", own / "FED", "--name", name, "--id", index, "--replica", f"127.0.0.1:{21000 + 2 * index}"),
            *("--model", own / "model/model.csv", "--contingencies", own / "model/contingencies.csv"),
        )
        shutil.copy(own / f"FED/centers/{name}/card.toml", folder / f"{name}.toml")
    cards = (folder / f"{name}.toml" for name in names)
    program.succeed("federate", *cards, "--out", folder / "federation.toml", *settings)
    with ExitStack() as stack:
        federations = [OwnCenter(program, folder / name / "FED") for name in names]
        for federation in federations:
            shutil.copy(folder / "federation.toml", federation.folder)
        yield dict(zip(names, up_together(stack, federations), strict=True))


@contextmanager
def founded(program, folder, files, *shared_options, by_area=False, settings=()):
    """By name, each center's replica and importer."""
    options = {name: [*shared_options, *(["--area", str(index)] * by_area)] for index, name in enumerate(files, 1)}
    for name, file in files.items():
        program.succeed("import", file, folder / name / "model", "--own", *options[name])
    with federated(program, folder, files, *settings) as federations, ExitStack() as stack:
        centers = {}
        for name, federation in federations.items():
            watcher = Watcher(
                program, files[name], federation.folder / "centers" / name, folder / name / "exports", *options[name]
            )
            centers[name] = federation.replicas[0], stack.enter_context(watcher)
        for _, watcher in centers.values():
            watcher.wait_for("Watching")
        yield centers


def up_together(stack, federations):
    """Each `up` waits for the other centers."""
    return at_once(federations, lambda federation: stack.enter_context(federation.running()))


def submitted(line):
    """The snapshot and the model's version."""
    found = re.search(r"submitted snapshot (\d+) on model (\S+)", line)
    assert found, line
    return int(found[1]), found[2]


def own_flows(centers, snapshot):
    results = []
    for replica, _ in centers.values():
        assert (outcome := replica.outcome(snapshot))["state"] == "published", outcome
        results.append(replica.get(f"/v1/solutions/{snapshot}/area"))
    return flows_in(results) | {tie["name"]: [tie["p_mw"], tie["q_mvar"]] for area in results for tie in area["ties"]}
