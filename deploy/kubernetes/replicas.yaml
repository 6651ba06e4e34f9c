# Three replicas of one operator. See ../README.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: ringvet-replica
data:
  replica.toml: |
    kit_directory = "/kit"
    state_directory = "/member/state"
    bind_address = "0.0.0.0:7400"
    metrics_address = "0.0.0.0:9420"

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
kind: Service
metadata:
  name: ringvet-replica
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # No replica becomes ready before it has reached its peers.
  selector: {app.kubernetes.io/name: ringvet-replica}
  ports:
    - {name: ring, port: 7400}
    - {name: etcd-peer, port: 7401}
    - {name: etcd-client, port: 7402}
    - {name: metrics, port: 9420}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ringvet-replica
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ringvet-replica}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ringvet-replica
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: ringvet-replica}
  ingress:
    - ports: [{port: ring}]
    - from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: ringvet-replica}
      ports: [{port: etcd-peer}, {port: etcd-client}]
    - from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
      ports: [{port: metrics}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringvet-replica
spec:
  serviceName: ringvet-replica
  replicas: 3  # The ledger lists the replicas, so scaling alone adds or removes none.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ringvet-replica}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringvet-replica}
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
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ringvet-replica}
      containers:
        - name: replica
          image: ringvet:0.6.0
          args: [replica, run]
          env:
            - {name: RINGVET_CONFIG, value: /config/replica.toml}
            - {name: NUMBA_CACHE_DIR, value: /member/numba}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: ring, containerPort: 7400}
            - {name: etcd-peer, containerPort: 7401}
            - {name: etcd-client, containerPort: 7402}
            - {name: metrics, containerPort: 9420}
          # An update or a drain waits until this replica has the whole ledger and every file.
          # There is no liveness probe: a restart while a peer is down would stop the ring.
          readinessProbe:
            exec:
              command:
                - python
                - -c
                - |
                  import http.client, sys
                  connection = http.client.HTTPConnection("127.0.0.1", 9420)
                  connection.request("GET", "/metrics")
                  sys.exit(b"ringvet_is_ready 1.0" not in connection.getresponse().read().splitlines())
            timeoutSeconds: 8
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
            - {name: kits, mountPath: /kit, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: member, mountPath: /member}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: ringvet-replica}
        - name: tmp
          emptyDir: {}
        # Each container mounts only its own directory of this volume.
        - name: kits
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: ringvet-replica-0-kit
                  items:
                    - {key: identity.pem, path: ringvet-replica-0/identity.pem}
                    - {key: root.pem, path: ringvet-replica-0/root.pem}
                    - {key: settings.json, path: ringvet-replica-0/settings.json}
                    - {key: charter.json, path: ringvet-replica-0/charter.json}
                    - {key: replica-certificates.json, path: ringvet-replica-0/replica-certificates.json}
                    - {key: archive.key, path: ringvet-replica-0/archive.key}
              - secret:
                  name: ringvet-replica-1-kit
                  items:
                    - {key: identity.pem, path: ringvet-replica-1/identity.pem}
                    - {key: root.pem, path: ringvet-replica-1/root.pem}
                    - {key: settings.json, path: ringvet-replica-1/settings.json}
                    - {key: charter.json, path: ringvet-replica-1/charter.json}
                    - {key: replica-certificates.json, path: ringvet-replica-1/replica-certificates.json}
                    - {key: archive.key, path: ringvet-replica-1/archive.key}
              - secret:
                  name: ringvet-replica-2-kit
                  items:
                    - {key: identity.pem, path: ringvet-replica-2/identity.pem}
                    - {key: root.pem, path: ringvet-replica-2/root.pem}
                    - {key: settings.json, path: ringvet-replica-2/settings.json}
                    - {key: charter.json, path: ringvet-replica-2/charter.json}
                    - {key: replica-certificates.json, path: ringvet-replica-2/replica-certificates.json}
                    - {key: archive.key, path: ringvet-replica-2/archive.key}
  volumeClaimTemplates:
    - metadata:
        name: member
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
