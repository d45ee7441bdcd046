`peak.json` on 20 machines of one core and 20 of two, with TLS, in the order given below ([journal](../../../one-thread.md)).

| Runs, in turn | |
|---|---|
| `old`, `new` | `a30d093` against the first version of `internal/lean` |
| `gc`, `nogc` | with and without garbage collection |
| `lavish`, `thrift` | with and without `--lavish` |

`ae8a5fd`, which the later runs name, became `8224dda` in a rebase. On one core the holder of `hot-block` cannot carry the sale.
