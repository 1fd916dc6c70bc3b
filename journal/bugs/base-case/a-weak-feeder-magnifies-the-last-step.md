# A weak feeder magnifies the base case's last step

A base case was 1.2e-5 pu from its exact root, where the audit allows 1e-5. The solve had ended once the next step moved no X-node by 3e-6 pu. The driver sees only the X-nodes, and
another area had a feeder near its nose, which moved five times as far as they did.

That limit on the step leaves an outage, which may be 1e-4 pu out, room for a magnification of 33. A base case now has the same room: its last step must be under 3e-7 pu.

| | 3e-6 pu | 3e-7 pu |
|---|--:|--:|
| Base cases too far out, of 120 with that feeder's load from 10% to 0.00001% short of its nose | 10 | 0 |
| Exchanges in three base cases each of eight large studies | 128 | 128 |

No verdict changed in 6,600 random networks. It costs so little since Newton's steps mostly leap that decade. I had expected one more exchange in a third of the snapshots, and had
planned to let each area tell its magnification, which would have disclosed more.
