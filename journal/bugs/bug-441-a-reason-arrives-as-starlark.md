# Bug 441: a reason that was no string arrived as Starlark text

State: fixed

Found by: writing a shop as a new user would

**How it showed.** `reject({"retry": True})` gave the caller `{"retry": True}`, which looks like JSON and does not parse.

**Cause.** The reason was printed, whereas every other value that leaves a call is encoded.

**Fix.** It goes through the encoder of results. What JSON cannot hold is an error. So is JSON of over 1,024 bytes, since half of it would be of no use.
The other way was to make any such reason an error. That would have turned working rejections, such as `reject(3)`, into errors, and a reason that a program can read is worth having.

**Test.** `TestAReasonIsTextOrJSON`.

**Cost.** A client that matched the text `True` or `None`, or the space after a comma, must now parse JSON.
