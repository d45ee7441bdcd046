version: "2"

linters:
  default: standard
  enable:
    - depguard
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
  settings:
    # The core stays deterministic: its time, randomness and I/O come from its shell.
    depguard:
      rules:
        core:
          deny:
            - { pkg: net, desc: the core has no sockets }
            - { pkg: os, desc: the core has no files }
            - { pkg: crypto/rand, desc: the core's randomness comes from its seed }
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: the core's time comes from its shell
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [depguard, forbidigo]
        path-except: ^internal/(core|sim)/
      - linters: [depguard, forbidigo]
        path: _test\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
