# Releases, and the figures that go with them

## Building packages
There was nothing to install. A release should come from one command on any developer's machine, and CI, which has no container engine, should be able to check it.

| Option | |
|---|---|
| GoReleaser | Takes its version from tags, which a clone may lack. Not tried |
| A Dockerfile and `dpkg-buildpackage` | Need an engine and Debian. Not tried |
| **A small program around nfpm and go-containerregistry** | Chosen. It needs no daemon and no root, and two runs gave the same bytes |

CI builds for its own platform only. From an empty cache that and its tests took 270 s of CPU, and the other three platforms took 480 s more.

**Nothing restarts a proxy by itself.** A Debian package usually restarts its service, and a StatefulSet rolls on once a pod is ready. But a proxy is ready before its replicas have caught up,
and neither knows of the other regions. Making `/readyz` wait for that would keep clients from a proxy that can serve them. So both leave the restart to the operator.

## What has been tried
`make check-release`, which CI runs, builds for its own machine and uses each file. The rest was done by hand for 0.1.0, on Debian 12 and amd64.

| | By CI | By hand | **Never run** |
|---|---|---|---|
| Archives | a checkout on `fletch dev`, from the Linux one | `fletch version` for arm64, under QEMU | **anything on macOS;** a proxy on arm64 |
| Debian package | unpacked; its configuration creates a cluster; its program runs a checkout | installed in a scratch root; a proxy ran as `fletch`; reinstalled under it; purged; `systemd-analyze verify` | **the service under systemd,** and so its sandbox; Ubuntu |
| Image | valid; its program is static, and runs | read by skopeo, and run by runc with a read-only root and no capabilities | **Docker, containerd;** a push to a registry |
| Manifests | fit Kubernetes' own types, and the program's flags | their arguments made a cluster of nine containers in three regions, which served across a restart | **Kubernetes itself** |
| Clients | installed by npm and pip; each runs a checkout | | |
| A Git URL | [the manual's commands](../docs/installing.md#from-a-git-url); the program and all three clients run a checkout | | a URL that is not local |

## Which runs the README quotes
Its figures were copied by hand, and they flattered. It gave 1.85 floors for 1,000 proxies, where the same run's ramp had 84, and went on quoting its best run after newer and worse ones had come.

| Option | |
|---|---|
| Name each quoted run in the template | Somebody chooses, and must remember to choose again |
| The runs of the newest commit | A mend of something else, in the middle of a series, would hide the runs before it |
| **All runs of a name in the newest folder that has any, and the worst of them** | Chosen |

The price is that the README's peak went from 1.65 floors to 4.09 on the day of this change, since the newest series had busy hosts. It says so, and still names the older run.
