"""Peers that are known by name."""

import isolated

# In namespaces of its own, where `peer` has two addresses and the first one swallows every packet.
SCRIPT = r"""
set -e
ip link set lo up
ip addr add 10.113.0.1/32 dev lo
ip addr add 10.113.0.2/32 dev lo
printf '10.113.0.1 peer\n10.113.0.2 peer\n' > etc-hosts
mount --bind etc-hosts /etc/hosts
first=$(getent ahostsv4 peer | awk '{ print $1; exit }')
nft "table ip faults { chain silence { type filter hook input priority 0; ip daddr $first drop; }; }"
echo peer > hosts
"$0" split "$1" federation --hosts hosts --replicas 1 --base-port 7000
for settings in federation/centers/*/replica-0.toml; do "$0" node --config "$settings" 2>> log & done
timeout 60 sh -c 'until [ "$(grep -c event=ready log)" = 3 ]; do sleep 0.2; done'
"""


def test_an_address_that_never_answers_does_not_hide_the_next(program, study, tmp_path):
    isolated.run("bash", "-c", SCRIPT, program.path, study, folder=tmp_path)
