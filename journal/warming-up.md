# No AOT cache

**Problem.** Warming up was 57% of the reference job's CPU. An AOT cache with linked classes and method profiles cut that job from 231 to 184 s, and a restarted worker served after 2.1 s instead of 3.5.
But that trial took the vector classes out of the JDK, and put them on the boot class path with experimental flags and five exports of the JDK's internals.

JDK 25 never archives a boot layer that has an incubator module (`ModuleBootstrap`), and without that layer it stores neither links nor profiles. We tried the supported ways with a small program on 25.0.3:

| Way | Linked classes | Method profiles | Has the Vector API |
|---|--:|--:|---|
| No module | 867 | 201 | No |
| `--add-modules=jdk.incubator.vector` | 0 | 0 | Yes |
| The same, with `-XX:+AOTClassLinking` | 0 | 0 | Yes |
| A `jlink` image that holds the module | 865 | 155 | No: it is never a default root |
| That image, with `--add-modules=ALL-SYSTEM` | 0 | 0 | Yes |

A layer of our own cannot load the module either, since `java.base` exports its intrinsics only within the boot layer. That was not tried.

**Decision.** No cache. Doing without the Vector API would cost text searches [about a third more CPU](scan-kernels.md) for as long as a node lives, to save seconds at its start, and two of Trino's libraries use the module too.
Try again when the API leaves incubation.
