# Retiring a key

> How does an old key stop working, with no pause and no list to hand out?

## The problem

In 0.3.0 a peer was whoever its center's authority had signed for in the last two years. After `renew` and a restart of
every replica, the old key on an empty disk joined and was sent the model. The guide copied all three private keys to every
machine, an authority could never change, and a failed TLS handshake left no trace at either end.

## What says that a certificate is retired

None of the losers was built. They fell to the cases in the last column.

| Option | For | Against |
|---|---|---|
| Each certificate's fingerprint in the charter | One list, agreed through the ledger | Every renewal needs every center's approval. A stolen key works until the last one answers the telephone. |
| A revocation list signed by the authority | The standard form | It still has to be carried, ordered and stored, and it names only the certificates that the folder remembers. |
| Short-lived certificates | No state | The authority's key must be online, and a wrong clock becomes an outage. |
| One generation for the whole center | One number | The first replica to restart shuts out the two that have not, so every renewal loses the majority. |
| **The most recent certificate of each replica wins** | The certificate is its own proof, so anyone may carry it and nobody can forge a retirement | A replica that never starts again never shows its new one |

Recency is the certificate's `notBefore`, and no new field. That orders the certificates of 0.3.0 too, so a key that was
renewed away last year ends with the upgrade. `renew` makes the time at least a second later than that of the certificate it
replaces, since two renewals can fall in one second and the issuing machine's clock may have been ahead. One that is not yet
valid retires nothing, or a single mistake with the year would outrank every later certificate.

**The replica that never starts again.** My first idea was that each replica reads its siblings' new certificates from
`keys/` and retires the old ones at once. That is the whole-center generation again. Retiring the rest once a majority has
renewed cuts off the third replica just when the second may need it to catch up. What is built retires only siblings that are
not connected, and only when a replica has caught up and a majority runs on the new certificates. A thief who stays connected
is left, and `tieline retire` is for that.

**Who tells whom.** Sending all known certificates on every connection is 29 kB each at 42 replicas, and grows with the cube
of their number in all. Only a center's own replicas tell its certificates, about 2 kB for each connection.

**Where it is kept.** The data folder was the obvious place. But a replica with an emptied disk would then accept the old key
until a sibling spoke, and that is the moment at which it copies from whoever answers. The list lies beside the key. The test
empties a disk, stops all others, and offers the old key to that replica alone.

## Changing the authority

One amendment that swaps the authority has a trap: a replica of that center which is down at the time, or misses the last
approval by a moment, has a certificate that nobody accepts, and so can never learn the charter that would tell it so. Two
amendments, with both authorities trusted in between, have no such moment. A certificate from the newer authority outranks any
from the older, so whoever stole the old key cannot retire the honest replicas by signing later dates once they have renewed.
The test signs five more with it.

## Failed handshakes

The higher of two replicas probes the lower one's port five times a second while it has no connection, and each probe is a
failed handshake to OpenSSL. So one counts only if the other end sent a byte. In TLS 1.3 the dialer's handshake succeeds before
its certificate is judged, and the alert arrives with the first read, which is why the greeting is part of the handshake here. A
replica that is only ever dialled would never learn why it is shunned, so a dialer now sends its cause too.

## Left as it is

- HTTPS clients check the authority and nothing else.
- A stolen machine has the center key, the tokens and the model. Retiring its key keeps later data from it.
- A foreign key on a machine gets a warning and no refusal, since the guide of 0.3.0 told everyone to put them there.
