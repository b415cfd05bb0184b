# `gc` missed a program whose main thread had exited

**Found by.** An independent model-run check of the client.

**Symptom.** After `gc`, the `/pkg/library` of a daemon that had called `pthread_exit` was empty.

**Cause.** `/proc/PID` describes the main thread, and a zombie has no mounts or descriptors.

**Fix.** For such a process, `gc` scans the threads until one is still running after its scan.

**Test.** The script of this name.
