"""Writes a MATPOWER case as each format's exports, with new loads in each cycle. Runs in the importer's Python."""

from __future__ import annotations

import sys
from pathlib import Path

import numpy as np
import powerio
import pypowsybl


def main(case: Path, folder: Path, cycles: int) -> None:
    raw = powerio.emit(powerio.parse(case), "psse").text
    (folder / "raw-0.raw").write_text(raw)
    network = pypowsybl.network.load(folder / "raw-0.raw")
    network.save(folder / "iidm-0.xiidm")
    (folder / "cgmes-0.zip").write_bytes(network.save_to_binary_buffer("CGMES").getvalue())
    loads, random = network.get_loads(attributes=["p0"]), np.random.default_rng(1)
    for cycle in range(1, cycles + 1):
        network.update_loads(id=loads.index, p0=loads.p0 * random.normal(1, 0.001, len(loads)))
        network.save(folder / f"raw-{cycle}.raw", "PSS/E")
        network.save(folder / f"iidm-{cycle}.xiidm")
        state = network.save_to_binary_buffer("CGMES", {"iidm.export.cgmes.profiles": "SSH,SV"})
        (folder / f"cgmes-{cycle}.zip").write_bytes(state.getvalue())


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
