# A project's missing output stopped a global program

**Found by.** An independent model-run test of the client.

**Symptom.** After a repair removed `lib:dev` of a project, a program that needed only `lib` failed there.

**Cause.** The project's outputs joined the packages of the program's closure, and so became required.

**Fix.** Only those that the store has join them.

**Cost.** None.

**Test.** The script, which CI requires.
