# Bug 1036: the Go client rewrote invalid UTF-8 silently

State: fixed

Found by: a test of building an application from the manual

**How it showed.** "Müller" and "Möller" in Latin-1 were both stored as `M\ufffdller`, with success.

**Cause.** `encoding/json` replaces bad bytes, so the proxy never saw them.

**Fix.** If the encoder has written that escape, the client looks through the value for a bad string, and refuses the write. So it does for tokens, issuers, endpoints, feeds and erasures.
The escape alone proves nothing, since a `json.RawMessage` that was read from the cluster may have it. Another JSON library would have changed how users' types are written.

**Test.** `TestTextThatIsNotUTF8IsNeverRewritten`.

**Cost.** One search of each body for six bytes. A type with its own `MarshalJSON` can still replace bytes before the client sees them.
