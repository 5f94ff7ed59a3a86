# Each killed private PostgreSQL leaked a System V segment

**Symptom.** After five hours of tests on one machine, about 330 tests failed within a minute, in `initdb` or at a gateway's start: `could not create shared memory segment:
No space left on device`. `/proc/sysvipc/shm` listed 4,096 segments, which is `kernel.shmmni`. 4,080 of them had 56 bytes and no process.

**Cause.** PostgreSQL creates such a segment to keep a second server out of its data directory. After SIGKILL it remains, until a server starts in that directory again.
The gateway never uses a directory twice. The server's own session protects it from a kill of the gateway's process group, but not from a kill of every
descendant or of a cgroup, as by the test bed or a service manager.

**Fix.** Once the server accepts connections, `release_segment_on_exit` marks the segment with `IPC_RMID`, so the kernel removes it when the last process detaches.
`test_killed_server_leaves_no_system_v_segment` failed before the change.

**What remains.** A kill during `initdb` or the server's start still leaks one segment, and so does a source database of the test bed that is killed and never restarted.
`ipcs -m` lists them, and `ipcrm -m ID` removes one.
