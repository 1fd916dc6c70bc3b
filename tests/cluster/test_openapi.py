"""A running replica's answers fit the OpenAPI document that it serves, with no member left out of it."""

import json
from contextlib import suppress

from jsonschema import Draft202012Validator
from steps import publish
from studying import tomorrow

from harness.federation import now, split
from harness.replica import wait_until


def closed(schema):
    if isinstance(schema, list):
        return [closed(each) for each in schema]
    if not isinstance(schema, dict):
        return schema
    return {name: closed(each) for name, each in schema.items()} | (
        {"additionalProperties": False} if "properties" in schema else {}
    )


def offers_an_override(replica):
    with suppress(OSError):
        return "tieline recover" in replica.call("GET", "/v1/health").json()["message"]
    return False


def test_every_answer_fits_the_document(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation:
        replica, files = federation.replicas[0], federation.snapshot_files(1)
        folder = tmp_path / "centers" / replica.center
        admin = {"Authorization": f"Bearer {(folder / 'keys/admin.token').read_text().strip()}"}
        document = closed(replica.call("GET", "/v1/openapi.json", headers={}).json())
        unchecked = {(path, method) for path, methods in document["paths"].items() for method in methods}

        def check(method, path, snapshot=2, query="", body=None, status=200):
            answer = replica.call(method.upper(), f"{path.format(id=snapshot)}?{query}", body, admin)
            assert answer.status == status, answer
            responses = document["paths"][path][method]["responses"]
            response = responses["200"] if status == 200 else document["components"]["responses"]["Refusal"]
            schema = response["content"]["application/json"]["schema"] | {"components": document["components"]}
            members = answer.json()
            for part in schema.pop("allOf", []):  # Each is closed, so it is given only its own members.
                names = document["components"]["schemas"][part["$ref"].rsplit("/", 1)[1]]["properties"]
                own = {name: value for name, value in members.items() if name in names}
                Draft202012Validator(part | {"components": document["components"]}).validate(own)
                schema["properties"] = schema.get("properties", {}) | dict.fromkeys(names, True)
                schema["additionalProperties"] = False
            Draft202012Validator(schema).validate(members)
            unchecked.discard((path, method))
            return members

        check("put", "/v1/snapshots/{id}", 1, f"measured_at={now()}", files[replica.center])
        check("get", "/v1/snapshots/{id}", 1)
        check("get", "/v1/status")
        outages = publish(federation, 2).outages.values()
        for path in ("health", "status", "snapshots/{id}", "solutions/{id}", "solutions/{id}/contingencies"):
            check("get", f"/v1/{path}")
        check("get", "/v1/snapshots/{id}", 1, "wait=60")
        check("get", "/v1/solutions/{id}", 1, status=404)
        check("get", "/v1/solutions/{id}/area", "latest")
        check("get", "/v1/solutions/{id}/case")
        check("get", "/v1/solutions/{id}/alarms")
        check("get", "/v1/solutions/{id}/causes")
        check("get", "/v1/solutions/{id}/constraints")
        first, *rest = (row["id"] for row in check("get", "/v1/constraints")["constraints"])
        check("put", "/v1/constraints/{id}/acknowledgement", first, body=b'{"snapshot": 2, "note": "Seen"}')
        several = json.dumps({"snapshot": 2, "constraints": rest}).encode()
        check("put", "/v1/constraints/acknowledgement", body=several)
        check("get", "/v1/constraints")
        check("get", "/v1/constraints/handover", query=f"since={now()}")
        check("get", "/v1/solutions", query="alarms=true")
        check("get", "/v1/trend", query=f"bus={replica.get('/v1/solutions/2/area')['buses'][0]['bus']}")
        islanding = next(outage for outage in outages if outage["islanding"])
        check("get", "/v1/solutions/{id}/area", query=f"contingency={islanding['key']}")
        check("post", "/v1/approvals", body=(tmp_path / "federation.toml").read_bytes())
        check("get", "/v1/charter")
        check("put", "/v1/tokens/{id}", "anna", body=b"0123456789abcdef" * 2)
        check("delete", "/v1/tokens/{id}", "anna")
        check("get", "/v1/tokens")
        check("get", "/v1/audit")
        evening = tomorrow()
        check("put", "/v1/forecast", query=f"for={evening}", body=federation.snapshot_files(2)[replica.center])
        for order in ({"snapshot": 1}, {"forecast_for": evening}, {"absent": ["area-3"]}, {"share": "Title"}):
            started = check("post", "/v1/studies", body=json.dumps({"snapshot": 2} | order).encode())["study"]
            check("get", "/v1/studies/{id}", started, "wait=60")
            for view in ("area", "contingencies", "differences"):
                check("get", f"/v1/studies/{{id}}/{view}", started, status=409 if "snapshot" in order else 200)
        violation = replica.get("/v1/solutions/2/area")["violations"][-1]
        relieve = {name: violation[name] for name in ("kind", "element", "contingency")}
        started = check("post", "/v1/studies", body=json.dumps({"snapshot": 2, "relieve": relieve}).encode())["study"]
        check("get", "/v1/studies/{id}", started, "wait=60")
        assert check("get", "/v1/studies/{id}/relief", started)["factors"]
        check("get", "/v1/studies")
        check("put", "/v1/advisory", body=b'{"every_cycle": false}')
        check("get", "/v1/advisory")
        check("get", "/v1/advisory/rank")
        check("get", "/v1/forecast/rank", query=f"for={evening}")
        check("put", "/v1/certificates", body=(folder / "keys/replica-0.pem").read_bytes())
        check("post", "/v1/certificates", body=(folder / "keys/replica-1.pem").read_bytes())
        check("post", "/v1/models", body=json.dumps({"case": (folder / "model.m").read_text()}).encode())
        check("get", "/v1/models/ranks")
        check("post", "/v1/models/ranks", body=b'{"ranks": {}}')
        check("post", "/v1/recovery", status=409)
        check("get", "/v1/takeover", status=409)
        check("post", "/v1/takeover", status=409)
        for other in (replica, *federation.replicas[2:]):
            federation.kill(other)
        federation.start([replica])
        wait_until(lambda: offers_an_override(replica), "it waits")
        check("get", "/v1/health", status=503)
        check("post", "/v1/recovery")
    assert unchecked == {("/v1/events", "get"), ("/metrics", "get")}, "only these two are not JSON"
