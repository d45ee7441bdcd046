# Creates the cluster on the volume of the pod fletch-0. Apply it once, in one region, before fletch.yaml.
# Delete the pod once it has completed. It prints no token, since a pod's log may be collected.
# Once fletch-0 runs, it waits for `fletch confirm-disk`: see docs/installing.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-fletch-0
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 20Gi}
---
apiVersion: v1
kind: Pod
metadata:
  name: fletch-init
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: init
      image: fletch:0.4.0
      args:
        - init
        - --no-tokens
        - --data=/var/lib/fletch/data
        - --name=$(REGION)-0
        - --region=$(REGION)
        - --advertise-addr=fletch-0.$(DOMAIN):7200
        - --advertise-url=https://fletch-0.$(DOMAIN):7100
      envFrom:
        - configMapRef: {name: fletch}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: data, mountPath: /var/lib/fletch}
  volumes:
    - name: data
      persistentVolumeClaim: {claimName: data-fletch-0}
