"""Replicas that are known by name."""

import isolated
from shims import build_shim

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


# `peer` has an address of each family, and one in each that the machine has lost.
NAMED_FEDERATION = r"""
set -e
ip link set lo up
ip addr add 10.113.0.2/32 dev lo
ip addr add fd71::2/128 dev lo nodad
printf '%s peer\n' 10.113.0.1 10.113.0.2 fd71::1 fd71::2 > etc-hosts
mount --bind etc-hosts /etc/hosts
echo peer > hosts
"$0" split "$1" federation --hosts hosts --replicas 1 --base-port 7000
for settings in federation/centers/*/replica-0.toml; do "$0" node --config "$settings" 2>> log & done
timeout 60 sh -c 'until [ "$(grep -c event=ready log)" = 3 ]; do sleep 0.2; done'
center=federation/centers/area-1
"""
AT_EVERY_ADDRESS = r"""
port=$(sed -n 's/^http = .*:\([0-9]*\).*/\1/p' $center/replica-0.toml)
for address in 10.113.0.2 fd71::2; do : < "/dev/tcp/$address/$port"; done
"""
WITH_SLOW_LOOKUPS = r"""
export LD_PRELOAD=$2
"$0" up federation --only area-1
"$0" submit $center 1 $center/snapshots/1.csv --measured-at 2026-01-01T00:00:00Z
"$0" status $center
"""
DEAD_FIRST_NAME_SERVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints, struct addrinfo** found) {
  if (name != NULL && strcmp(name, "peer") == 0) {
    sleep(5);
  }
  return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
"""


def test_http_is_served_at_every_address_that_the_name_has_here(program, study, tmp_path):
    isolated.run("bash", "-c", NAMED_FEDERATION + AT_EVERY_ADDRESS, program.path, study, folder=tmp_path)


def test_commands_work_while_each_lookup_takes_five_seconds(program, study, tmp_path):
    shim = build_shim(DEAD_FIRST_NAME_SERVER, tmp_path)
    isolated.run("bash", "-c", NAMED_FEDERATION + WITH_SLOW_LOOKUPS, program.path, study, shim, folder=tmp_path)
