"""Answers each line of JSON with what a reader makes of those files in turn. Runs in the importer's Python."""

import json
import sys
from pathlib import Path

from tieline.importer.lists import outage_list
from tieline.importer.options import Options
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput

for line in sys.stdin:
    files, options = json.loads(line)
    listed = options.pop("outages", None)
    reader = Reader(options := Options(**options))
    try:
        model = [reader.read(Path(file)) for file in files][-1]
        outages, model = outage_list(listed and Path(listed), model, reader.raw_case, options)
        answer = {"text": model.text(), "said": "\n".join(model.remarks), "outages": outages.decode()}
    except BadInput as error:
        answer = {"said": str(error)}
    except Exception as error:
        answer = {"failure": repr(error)}
    print(json.dumps(answer), flush=True)
