# The scoring server of the bank in bank.yaml, whose configuration, kit and state it uses.
apiVersion: v1
kind: Service
metadata:
  name: ringvet-scorer
spec:
  selector: {app.kubernetes.io/name: ringvet-scorer}
  ports:
    - {name: https, port: 8470}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: ringvet-scorer
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {app.kubernetes.io/name: ringvet-scorer}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringvet-scorer, ringvet-state: bank}
    spec:
      terminationGracePeriodSeconds: 30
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
        - name: scorer
          image: ringvet:0.6.0
          args:
            - bank
            - serve
            - --bind=0.0.0.0:8470
            - --workers=2
            - --tls-file=/access/tls.pem
            - --token-file=/access/token
          env:
            - {name: RINGVET_CONFIG, value: /config/bank.toml}
            - {name: NUMBA_CACHE_DIR, value: /member/numba}
          ports:
            - {name: https, containerPort: 8470}
          # /healthz needs no token. It fails while no model may score, which no restart repairs.
          readinessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            tcpSocket: {port: https}
            initialDelaySeconds: 60
          # Requests keep arriving until every node has removed this endpoint.
          lifecycle:
            preStop:
              exec:
                command: [sleep, "5"]
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: access, mountPath: /access, readOnly: true}
            - {name: config, mountPath: /config, readOnly: true}
            - {name: kit, mountPath: /kit, readOnly: true}
            - {name: member, mountPath: /member}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: access
          secret: {secretName: ringvet-scorer-access, defaultMode: 0440}
        - name: config
          configMap: {name: ringvet-bank}
        - name: kit
          secret: {secretName: ringvet-bank-kit, defaultMode: 0440}
        - name: member
          persistentVolumeClaim: {claimName: ringvet-bank}
        - name: tmp
          emptyDir: {}
