# One bank. See ../README.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: ringvet-bank
data:
  bank.toml: |
    kit_directory = "/kit"
    state_directory = "/member/state"
    data_path = "/member/transactions"
    labels_path = "/member/labels"
    metrics_address = "0.0.0.0:9421"

    [input]
    id_columns = ["transaction_id"]

    # Copy these tables from the bank.toml that `ringvet enrol install` wrote.
    [[replicas]]
    name = "replica-0"
    address = "ringvet-replica-0.ringvet-replica:7400"

    [[replicas]]
    name = "replica-1"
    address = "ringvet-replica-1.ringvet-replica:7400"

    [[replicas]]
    name = "replica-2"
    address = "ringvet-replica-2.ringvet-replica:7400"
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: ringvet-bank
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: ringvet-bank
spec:
  clusterIP: None
  selector: {app.kubernetes.io/name: ringvet-bank}
  ports:
    - {name: metrics, port: 9421}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ringvet-bank
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: ringvet-bank}
  ingress:
    - from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
      ports: [{port: metrics}]
---
# Unlike a Deployment, a StatefulSet never runs a second process of the bank.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringvet-bank
spec:
  serviceName: ringvet-bank
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ringvet-bank}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringvet-bank, ringvet-state: bank}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      shareProcessNamespace: true  # The pause container then reaps orphaned child processes.
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch  # The default opens private files to the group.
        seccompProfile: {type: RuntimeDefault}
      # The bank and its scorers share a ReadWriteOnce volume, so they must share a node.
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {ringvet-state: bank}
      containers:
        - name: bank
          image: ringvet:0.6.0
          args: [bank, run]
          env:
            - {name: RINGVET_CONFIG, value: /config/bank.toml}
            - {name: NUMBA_CACHE_DIR, value: /member/numba}
          ports:
            - {name: metrics, containerPort: 9421}
          # The port opens once the kernels are compiled. A restart would not help an absent ring.
          readinessProbe:
            httpGet: {path: /metrics, port: metrics}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
            - {name: kit, mountPath: /kit, readOnly: true}
            - {name: member, mountPath: /member}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: ringvet-bank}
        - name: kit
          secret: {secretName: ringvet-bank-kit, defaultMode: 0440}
        - name: member
          persistentVolumeClaim: {claimName: ringvet-bank}
        - name: tmp
          emptyDir: {}
