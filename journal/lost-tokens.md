# Replacing a lost admin token

## The problem
Only an admin could make a token, so losing the last admin token left a cluster that nobody could ever deploy to or repair.
Somebody who controls a proxy's machine should be able to get another. She can already read its objects and act as that proxy. Nobody else should gain anything.

## The options
We weighed these, and built only the last.

1. **Trust requests from loopback.** Every user of the machine has that, and so has whoever comes through a front end there.
2. **Keep a spare token in the data folder, or sign a request with the proxy's key.** Then any copy of that disk makes its finder an admin, through the public port.
3. **A flag of `fletch serve`.** It needs a restart, which may strand a shelf on just the bad day when an admin is needed. And it is easily left in a unit file.
4. **A Unix socket in the data folder.** This is the usual way. But a socket's path may have only about 100 bytes, and many programs that copy a folder stop at a socket.
5. **A request left in the data folder**, which the proxy looks for once a second.

With 5 the proof is the right to write to the folder of a proxy that is running. The proxy refuses if others than its owner have that right. The command makes the secret
itself, so only its hash is ever on disk. A request is good for 30 s, so one that was left behind grants nothing later. The cost is one failed look-up of a file each second.

The new token is an ordinary change of the atlas, and needs its quorum. So it does not help if the atlas has lost that too, since recovering the atlas takes an admin.

## Logging what admins do
Each handler used to write its own line, and those that retry and drop follow-ups did not. Now the router writes it for every route that is for admins alone, and a test goes through them all.
Refusals of other callers are only counted, since anybody could fill the log with them.
