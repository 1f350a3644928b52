# Three coordinators and four workers. docs/operate/deploying.md has the steps, and the three secrets that this needs.
# A real API server accepts it, under the restricted Pod Security level. No pod of it has ever been scheduled.
# Each release has Deployments of its own, since a node is not ready beside another release and a rolling update
# would stall. Rolling updates serve all other changes. See docs/operate/upgrading.md.
apiVersion: v1
kind: Service
metadata:
  name: lanternfish
spec:
  selector: {app: lanternfish, role: coordinator}
  ports:
    - {name: sql, port: 5439, targetPort: sql}
    - {name: console, port: 443, targetPort: http}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lanternfish-coordinator-0-6-0
  labels: {app: lanternfish, role: coordinator, release: 0-6-0}
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: lanternfish, role: coordinator, release: 0-6-0}
  template:
    metadata:
      labels: {app: lanternfish, role: coordinator, release: 0-6-0}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      terminationGracePeriodSeconds: 45
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lanternfish, role: coordinator, release: 0-6-0}
      containers:
        - name: node
          image: lanternfish:0.6.0
          args:
            - node
            - --role=coordinator
            - --store=$(STORE)
            - --dir=/var/lib/lanternfish/node
            - --name=$(POD_NAME)
            - --listen=0.0.0.0
            - --advertise=$(POD_IP)
            - --port=7000
            - --http-port=7001
            - --memory=4g
            - --sql-port=5439
            - --tls-cert=/etc/lanternfish/tls/tls.crt
            - --tls-key=/etc/lanternfish/tls/tls.key
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: LANTERNFISH_SECRET_FILE, value: /etc/lanternfish/keys/secret}
          envFrom:
            - secretRef: {name: lanternfish-store}
          ports:
            - {name: nodes, containerPort: 7000}
            - {name: http, containerPort: 7001}
            - {name: sql, containerPort: 5439}
          startupProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: http}, periodSeconds: 2, timeoutSeconds: 2}
          # The Service stops sending new sessions here before SIGTERM makes the node refuse them.
          lifecycle: {preStop: {exec: {command: [sleep, "2"]}}}
          resources:
            requests: {cpu: 2, memory: 4608Mi, ephemeral-storage: 10Gi}
            limits: {memory: 4608Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: dir, mountPath: /var/lib/lanternfish}
            - {name: tmp, mountPath: /tmp}
            - {name: keys, mountPath: /etc/lanternfish/keys, readOnly: true}
            - {name: tls, mountPath: /etc/lanternfish/tls, readOnly: true}
      volumes:
        - {name: dir, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: keys, secret: {secretName: lanternfish-keys}}
        - {name: tls, secret: {secretName: lanternfish-tls}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lanternfish-worker-0-6-0
  labels: {app: lanternfish, role: worker, release: 0-6-0}
spec:
  replicas: 4
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: lanternfish, role: worker, release: 0-6-0}
  template:
    metadata:
      labels: {app: lanternfish, role: worker, release: 0-6-0}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      terminationGracePeriodSeconds: 45
      # As process 1, a worker that froze in a write could not be killed, and might pass the quota.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lanternfish, role: worker, release: 0-6-0}
      containers:
        - name: node
          image: lanternfish:0.6.0
          args:
            - node
            - --role=worker
            - --store=$(STORE)
            - --dir=/var/lib/lanternfish/node
            - --name=$(POD_NAME)
            - --listen=0.0.0.0
            - --advertise=$(POD_IP)
            - --port=7000
            - --http-port=7001
            - --memory=2g
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: LANTERNFISH_SECRET_FILE, value: /etc/lanternfish/keys/secret}
          envFrom:
            - secretRef: {name: lanternfish-store}
          ports:
            - {name: nodes, containerPort: 7000}
            - {name: http, containerPort: 7001}
          startupProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: http}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: 2, memory: 2304Mi, ephemeral-storage: 50Gi}
            limits: {memory: 2304Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: dir, mountPath: /var/lib/lanternfish}
            - {name: tmp, mountPath: /tmp}
            - {name: keys, mountPath: /etc/lanternfish/keys, readOnly: true}
      volumes:
        - {name: dir, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: keys, secret: {secretName: lanternfish-keys}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lanternfish
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lanternfish}
