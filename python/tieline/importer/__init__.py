"""`tieline import`: operators' own files become models, outage lists and snapshots. See docs/importing.md."""

import importlib
import logging
import sys

# The readers log what does not concern Tieline, from the moment that they are imported.
logging.disable(logging.WARNING)

# pypowsybl imports pandapower if it can, which doubles the time to start.
if "pandapower" not in sys.modules:
    sys.modules["pandapower"] = None  # type: ignore[assignment]
    importlib.import_module("pypowsybl")
    del sys.modules["pandapower"]
