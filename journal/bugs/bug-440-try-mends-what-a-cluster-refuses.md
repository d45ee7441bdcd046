# Bug 440: `fletch try` ran on input that a cluster refuses

State: fixed

Found by: trying files as Windows saves them

**How it showed.** With a Windows-1252 "ë" in `--args` or `--objects`, the call succeeded, and the letter had become U+FFFD. A cluster answers 400.
The same went for half a surrogate pair, a name that occurs twice, a value of over 256 KiB, a module that is not UTF-8, and `--as` without a `sub`.

**Cause.** The command had its own reading of keys, JSON and claims, on a lenient library.

**Fix.** It calls the API's own code, through [the package that `fletch test` uses](../testing-procedures.md).

**Test.** `TestWhatAClusterRefusesIsNotMended`.

**Cost.** A file whose name is no module's name, such as `shop.v2.star`, needs `--module`, as it does for `fletch deploy`.
