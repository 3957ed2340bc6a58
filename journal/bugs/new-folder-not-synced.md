# A node's new folder was not synced into its parent

**Status:** fixed

**How it showed.** Only in a trace of system calls. A power loss just after the first start could have taken the folder, with a log that had acknowledged writes.

**Cause.** The folder was made when it was locked, so the log no longer counted it as new.

**Fix.** Each folder that locking makes is synced into its parent.

**Test.** None: no test can cut a real file system's power.
