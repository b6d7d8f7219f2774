# A restart upgraded nothing if the program was installed as a symbolic link

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** `superbuilder` was a link to one release, and was pointed at the next. `admin restart` said "Done.", and all 11 nodes ran the old release again.

**Cause.** `host` started its nodes by the path of its own executable, which the kernel gives with all links resolved.

**Fix.** It uses the path by which it was started, looked up in `PATH` if that is a bare name, provided that this leads to the running program.

**Test.** `operations`: `a_restart_takes_up_the_program_that_has_replaced_a_symbolic_link`.

**Cost.** None.
