# The proxies of one region, for Kubernetes 1.28 or later. Apply region.yaml first.
apiVersion: v1
kind: Service
metadata:
  name: fletch
spec:
  clusterIP: None
  # A proxy is ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: fletch}
  ports:
    - {name: clients, port: 7100}
    - {name: peers, port: 7200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fletch
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: fletch}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fletch
spec:
  serviceName: fletch
  replicas: 3
  # No pod is ready until there are three regions, so none may wait for another.
  podManagementPolicy: Parallel
  # A rolling update would go on as soon as a pod is ready, though its replicas have yet to catch up.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: fletch}
  template:
    metadata:
      labels: {app.kubernetes.io/name: fletch}
    spec:
      automountServiceAccountToken: false
      # Fletch would take variables that begin with FLETCH_ for its flags.
      enableServiceLinks: false
      # Handing over its shelves takes a proxy 15 s at most.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        # Otherwise every start would open the data folder to the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: fletch}
      containers:
        - name: fletch
          image: fletch:0.4.0
          args:
            - serve
            - --data=/var/lib/fletch/data
            - --name=$(REGION)-$(INDEX)
            - --region=$(REGION)
            - --advertise-addr=fletch-$(INDEX).$(DOMAIN):7200
            - --advertise-url=https://fletch-$(INDEX).$(DOMAIN):7100
            - --join=$(JOIN)
            - --log-format=json
          envFrom:
            - configMapRef: {name: fletch}
          env:
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: FLETCH_JOIN_TOKEN
              valueFrom:
                secretKeyRef: {name: fletch-join, key: token, optional: true}
          ports:
            - {name: clients, containerPort: 7100}
            - {name: peers, containerPort: 7200}
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: HTTPS}
            periodSeconds: 2
          # The proxy takes 75% of the memory's limit. A limit on CPU would pause it, and make it unfit to lead.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/fletch}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
