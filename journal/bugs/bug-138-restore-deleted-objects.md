# Bug 138: a restore deleted real objects that had the examples' keys

State: fixed

Found by: a tester of the operators' tools

**How it showed.** A cluster had the storefront's module, and its owner's value under a key of the example's show. `fletch restore` deleted that and went on, where it should have refused.

**Cause.** The command empties a cluster of `fletch dev` whose examples are untouched. It knew them by their keys and by version 1.

**Fix.** It compares the values too (`cmd/fletch/examples.go`).

**Tests.** `TestARestoreDeletesOnlyTheExamplesThemselves`.

**Cost.** Examples that another build has created with other values must be deleted by hand.
