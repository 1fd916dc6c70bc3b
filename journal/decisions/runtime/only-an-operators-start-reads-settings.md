# Only an operator's start reads settings

> What may a restart that nobody chose put in force?

**Problem.** A replica replaces its own program at the hand-over, at the activation, and after damage. Each new program read
all files anew. The activation comes to all replicas of a center at one moment, which another center chooses, so whatever was
staged on the disks took effect everywhere at once. Four finds of 0.9.0 had that cause, and one of them emptied a center.

**Options.**

| Option | Verdict |
|---|---|
| Withhold the offer while `data_dir` or `http` differs from the running one | A list of dangerous keys, which missed retention limits at once. It does nothing for the restart after damage |
| Make the trial a whole start | It cannot bind the ports or lock the folder that the running program holds |
| Put the settings into the bequest | Only an orderly hand-back writes one |
| Carry the text of the settings in the environment | Chosen. It passes through every `exec`, also of a program that knows nothing of it |

An operator's start now always executes the program once more, which it nearly always did to tune the heap. So "has the
variable" means "was not started by an operator", and a standby that has waited gets the program that is installed by then.

**What is not pinned.** Keys stay live, since certificates are extended under a running replica. So the trial and a run call one
function, `require_fit_to_run`, and the trial follows all of `keys/`.

**Wrong guesses.**

- The text alone seemed enough. But a center can stage a new volume by switching a link, with no change of the text. So the
  folder is pinned with its links followed, for changes of program. After damage the link is followed anew, since that restart
  comes to one replica, whose old disk is known to be bad.
- The tokens' digests were to be pinned at the start. That loses a token that came and went out while the replica ran, so they
  are written at each `exec`. It takes a patch of 0.9.0, which would otherwise also read a staged folder after damage.
- Every change of a file was to withdraw the offer until its trial had passed. Replicas write among their keys just after each start, so
  the last replica's start would put the activation off by a cycle at random. The last verdict stands for 2 s of a new trial. A
  run's first trial has no such grace. A key can still go bad between the roll call and the hand-back.
- Closing descriptors before the `exec`, after `unshare(CLONE_FILES)`, was dropped: common seccomp profiles forbid that call too,
  and other threads would then write to reused numbers. The next program closes them, when it has one thread.

**Cost.** Settings of over 128 KB no longer start, by the kernel's limit for one variable. A replica that restarts itself over a bad
folder no longer picks up a mended `data_dir`; that takes a restart, as the manual always said.
