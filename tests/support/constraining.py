"""A small federation whose flows and voltages a test sets at will, and what its live list says."""

import json

from scene import Scene

from harness.replica import wait_until

SHIRE = {
    "bus": [
        "name,base_kv,area,reference,vmin_pu",
        *("Hill,220,1,1,", "Vale,220,2,,", "Town,220,2,,0.95", "Suburb,220,2,,0.95", "Farm,110,2,,", "Far,220,3,,"),
    ],
    "branch": [
        "name,label,from_bus,to_bus,x_pu,rate_a_mva",
        "North,,Vale,Town,0.02,100",
        "South,,Vale,Town,0.02,100",
        "Street,,Town,Suburb,0.001,",
        "_9f3c0a6e-51d2-b7c4-a1b2-0123456789ab,Lane,Vale,Farm,0.001,100",
        *("Tie 1,,Hill,Vale,0.002,", "Tie 2,,Hill,Vale,0.002,", "Tie 3,,Vale,Far,0.02,"),
    ],
    "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,100,9000"],
    "load": ["name,bus,p_mw,q_mvar", "Homes,Town,40,0", "Barn,Farm,20,0", "City,Far,10,0"],
}
"""It is secure. The lane's loading in percent is the barn's MW, and after an outage South's is the homes'."""
OUTAGES = ["North,branch,North", "Tie 1,branch,Tie 1"]
UNRATED = ["branch,North,rate_a,0", "branch,South,rate_a,0"]


def barn(mw):
    return {2: [f"load,2,p,{mw}"]}


def homes(mw, *more):
    return {2: [f"load,1,p,{mw}", *more]}


def reactive(mvar):
    return {2: [f"load,1,q,{mvar}", *UNRATED]}


def live(replica):
    return replica.get("/v1/constraints")


def by_title(answer):
    return {row["title"]: row for row in answer["constraints"]}


def alarm_of(scene, title="Lane"):
    return by_title(live(scene[2])).get(title, {}).get("alarm")


def acknowledge(scene, title="Lane", snapshot=None, **more):
    path = f"/v1/constraints/{by_title(live(scene[2]))[title]['id']}/acknowledgement"
    return scene[2].call("PUT", path, json.dumps({"snapshot": snapshot or scene.last} | more).encode())


def follow(scene, steps, rows=barn, title="Lane"):
    for amount, alarm in steps:
        scene.publish(rows(amount))
        assert alarm_of(scene, title) == alarm, (amount, live(scene[2]))


def state_of(scene, title, center=2):
    row = by_title(live(scene[center])).get(title, {})
    return row.get("alarm"), row.get("why")


def acknowledge_all(replica, seen=None, note=None, **more):
    """Every alarm of a list, by its snapshot and study."""
    seen = seen or live(replica)
    ids = [row["id"] for row in seen["constraints"] if row["alarm"]]
    body = {"snapshot": seen["snapshot"], "study": seen["study"], "constraints": ids, "note": note} | more
    return replica.succeed("PUT", "/v1/constraints/acknowledgement", json.dumps(body).encode()).json()


def handover(replica):
    return replica.get("/v1/constraints/handover?since=2000-01-01T00:00:00Z")["alarms"]


def notes_in(alarms):
    return [each["note"] for alarm in alarms for each in alarm["acknowledgements"]]


def lose_the_far_center(scene: Scene):
    for replica in scene.federation.centers["area-3"]:
        scene.federation.kill(replica)


def estimate(scene: Scene, rows):
    scene.last += 1
    for center in (1, 2):
        scene.submit(center, rows.get(center, ()))
    wait_until(lambda: live(scene[2])["snapshot"] == scene.last, "the live list has the estimate")
