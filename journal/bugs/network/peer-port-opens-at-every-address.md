# The peers' port opened at every address

`peer-port-opens-at-every-address`. A model that tested 0.9.0 found it.

**How it showed.** A replica that was chartered at 10.66.0.1 also took connections at its machine's address in an office network, and the manual did not say so.
Replicas at three addresses of one machine could not have one port.

**Cause.** `listen_for_peers` took every address unless the replica's was loopback, for the sake of gateways.

**Fix.** It binds the chartered address if that is a number and the machine has it. Otherwise it takes every address as before, and the manual says so.
Names are not resolved for this: a start must not wait for a name server, and a name may move.

**Cost.** A forwarding rule that leads to another address of a machine that also has the chartered one no longer reaches the replica.

**Test.** `test_the_peers_port_is_open_only_at_the_chartered_address_unless_that_is_a_gateways`.
