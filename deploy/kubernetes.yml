# A cluster of five nodes. docs/deploy.md says how to found it, and what is tested:
# these manifests have never been applied to a Kubernetes cluster.

# Gives each pod its name, also before it is ready, since the nodes have to find each other first.
apiVersion: v1
kind: Service
metadata:
  name: coref-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: coref}
  ports:
    - {name: https, port: 7700}
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: coref
spec:
  selector: {app: coref}
  ports:
    - {name: https, port: 7700}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coref
spec:
  serviceName: coref-nodes
  replicas: 5
  # No node is ready until most of the others run.
  podManagementPolicy: Parallel
  # A pod is ready before its copies are whole, and two releases cannot run side by side.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: coref}
  template:
    metadata:
      labels: {app: coref}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7700
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Three copies protect nothing on one machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: coref}
      containers:
        - name: coref
          image: coref:0.5.0
          args:
            - node
            - --dir=/var/lib/coref/node
            - --secret-file=/etc/coref/secret/secret
            - --id=$(POD)
            - --host=$(POD).coref-nodes
            - --seeds=coref-0.coref-nodes,coref-1.coref-nodes,coref-2.coref-nodes,coref-3.coref-nodes,coref-4.coref-nodes
            - --cores=4
            - --memory=16384
            - --shards=64
            # Long enough for a pod and its volume to move to another machine.
            - --lost-after=300
            - --set=tls-cert=/etc/coref/https/tls.crt
            - --set=tls-key=/etc/coref/https/tls.key
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: https, containerPort: 7700}
          # Keep --cores and --memory equal to these.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          # There is no liveness probe, since the supervisor restarts a child that hangs.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/coref}
            - {name: tmp, mountPath: /tmp}
            - {name: secret, mountPath: /etc/coref/secret, readOnly: true}
            - {name: https, mountPath: /etc/coref/https, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: secret, secret: {secretName: coref-secret, defaultMode: 0440}}
        - {name: https, secret: {secretName: coref-https, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coref
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: coref}
---
# Clients reach only the first port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: coref
spec:
  podSelector:
    matchLabels: {app: coref}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: 7700}
    - from:
        - podSelector:
            matchLabels: {app: coref}
