# What `gc` accepts as proof

**Problem.** Three scripts made `gc` delete what was in use. Each time it took "I cannot see it" for "it is gone".

## Running programs

A program holds a pin, then a pin and mounts, and may then close the pin. A reader that tests in the opposite order can miss both.

| Option | Verdict |
|---|---|
| Lock all old generations, then scan | Needs a descriptor for each generation, and blocks launchers during the scan. |
| Scan again for each generation | The time grows with generations times processes. |
| Test each pin, scan, and test again at the removal | Chosen. A launcher repeats its pin if the generation is no longer current, so none appears after the first test. |

## Projects

These were decided by reasoning; only the last was built.

| Record | Verdict |
|---|---|
| The machine's id | Containers and unmounted disks share it. |
| The device number or `f_fsid` | It changes at a reboot on some file systems, and is 0 on others. |
| The inode of the project's directory | It is deleted with the project. |
| The machine's id and name, and the path, inode and creation time of the mount's root | Chosen. `gc` computes the same from the nearest ancestor that exists. |

The search for the mount's root stops below `/`, because a program's view makes each entry of `/` a mount, and `sync` often runs there.
A record that no longer matches keeps the profile, and `gc` says how to free it. A profile of an earlier version gets its record from the next `sync`,
or from the first `gc` that sees the project.
