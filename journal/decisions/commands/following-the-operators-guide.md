# Following the operator's guide

> What broke under systemd, in a renewal, or at ten times the size?

The commands, the package and the console had tests, but nobody had used them as a utility would: installed as a service,
over HTTPS, with every outage studied. This is what that turned up, and which way each fault was mended.

## Under systemd

The package was installed in a bare Debian 12 and booted under QEMU, with six replicas as services. Publishing, a restart
after `kill -9`, and an amendment that rewrites `federation.toml` all worked. But an administrator types commands as root.
`renew` and `restore` then left files that only root could read, and each replica that was restarted "in turn" stayed down.

| Option | Verdict |
|---|---|
| Give each new file the owner of its folder | Root would write through names that the service's user can replace with links |
| Drop to the folder's owner | `restore` could then not read a backup that root had made, and would say so confusingly |
| Refuse, and name the `sudo -u` to use | Kept: one check, before anything is written |

## Renewing tokens

A replica knows only the tokens that it started with, so during the restarts a center has two sets. Clients took the first
401 as the center's answer. `up` did too, and then stopped the replica that it had just started. The test had missed it by
restarting replica 0 first. Replicas could have accepted the previous tokens for a while, but a renewal is often meant to
revoke them. Clients now ask the other replicas before they give up.

## Warnings that stood in for fixes

- The guide said that `place` writes a replica's settings anew, so "repeat any setting that you had added". A data folder
  or a retention limit would go back to its default. It now changes the two addresses alone; comments are lost.
- `synth` replaced any study whose `case.m` bore its comment, with the snapshots that a user had added. It now keeps a
  digest of what it wrote.
- The Python client dropped a DataFrame's other columns, such as a unit, which make a file be refused.

## A limit that Beast does not have

`header_limit` does not cover the fields after a chunked body, and `basic_fields` throws for a value of 64 KiB. One such
request ended the replica. A read buffer of 60 KiB makes it an ordinary 431.

## The console with 96,621 outages

Speed was no problem: 0.3 s to load, and under 50 ms for any sort. Reading it was. The one violation that existed in the
base case lay among 3,792 others, and one outage's 37 filled the first page. Putting the base case first would bury the
outages on real cases, which can have many standing violations. So the list stays worst first, with views that the tiles
lead to.

## Timing everything at two sizes

CPU in ms, at a center of 9,584 buses and one of 95,327, on a busy machine.

| Gap | Before | After | Cause |
|---|---|---|---|
| `show --area --json`, large | 747 | 266 | It parsed the answer only to print it again |
| `show --area`, large | 1,186 | 752 | A write for each line; what is left is parsing JSON |
| `check`, `init`, `card`, `place`, large | 276 to 309 | 176 to 211 | The model's parser went letter by letter |
| `status` of 14 centers | 137 | 86 | The charter was read once for each replica |
| `verify`, small and large | 1,299 and 60,967 | not fixed | One factorisation for each outage |
| `synth` of 620,000 buses | 61,000 | not fixed | Three factorisations of the whole network |

For `verify` I guessed that the waste was the Schur complement, which a read never uses. Skipping the border's rows saved
only 13%. Sharing the base factors fails as soon as one plant changes its limit state. For `synth`, METIS's ordering gave
35 s, but 1.3 s against 1.0 at the default size, and four lines of a 250,000-bus case came out differently. The files
would then depend on the build of METIS, so it was dropped.
