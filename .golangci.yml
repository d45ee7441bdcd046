version: "2"

run:
  build-tags: [slow, quiet, root]

linters:
  default: standard
  enable:
    - depguard
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
  settings:
    # internal/core is deterministic and imports no shell: its time, randomness and I/O are handed to it.
    # The same holds for the simulator, so that a seed replays.
    depguard:
      rules:
        core:
          deny:
            - { pkg: github.com/halden-market/fletch/internal/shell, desc: imports point from the shell to the core }
            - { pkg: syscall, desc: the core makes no system calls }
            - { pkg: golang.org/x/sys, desc: the core makes no system calls }
            - { pkg: net, desc: the core has no sockets }
            - { pkg: os, desc: the core has no files }
            - { pkg: crypto/rand, desc: the core's randomness comes from its seed }
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: the core's time comes from its shell
        - pattern: ^rand\.(N|Int.*|Uint.*|Float.*|NormFloat64|ExpFloat64|Perm|Shuffle)$
          msg: the core's randomness comes from its seed
    staticcheck:
      # The defaults, less QF1008: naming an embedded part shows who does the work.
      checks: [all, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -QF1008]
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [depguard, forbidigo]
        path-except: ^internal/(core|sim|changefeed|feedpage|merge|watchcursor)/
      - linters: [depguard, forbidigo]
        path: (_test|^internal/sim/history/file)\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
