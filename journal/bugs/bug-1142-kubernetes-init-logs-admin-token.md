# Bug 1142: on Kubernetes, the admin token was in a pod's log

State: fixed

Found by: a review of the manual's warnings

**How it showed.** `init.yaml` ran `fletch init`, whose output is the pod's log. So the first admin token and a join token reached whatever collects logs.

**Cause.** The log was the only way out of a pod that has ended.

**Fix.** The manifest passes `--no-tokens`. The operator gets both from the running proxy through `kubectl exec`, with `fletch token recover` and `fletch join-token`. The pod's termination message lost, since it is stored with the pod and collected too.

**Test.** `TestInitCanKeepItsTokensOutOfALog`, `TestTheManifestsFitKubernetesAndTheProgram`. The steps were tried with a real proxy, but not on Kubernetes.

**Cost.** Two more commands in the installation.
