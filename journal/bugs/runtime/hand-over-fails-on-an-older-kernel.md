# The hand-over failed before Linux 5.11

`hand-over-fails-on-an-older-kernel`. A model that tested 0.9.0 found it.

**How it showed.** The upgraded replica exited with "Address already in use", on its own port.

**Cause.** The result of `close_range` was ignored, so the listening sockets passed to the next program.

**Fix.** A program that a replica has executed closes all that it inherits, with the C library's `closefrom`. The call before the
`exec` is gone.

**Test.** `test_the_programs_change_places_on_a_kernel_without_close_range`, in
`tests/cluster/test_restarts_that_nobody_chose.py`.
