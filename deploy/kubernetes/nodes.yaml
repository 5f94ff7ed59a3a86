# Untested. kustomization.yaml adds the image, the secret and the volumes to each Deployment.
---
# One is active, and the other is a standby. --workers is the number of workers to split each view across.
apiVersion: apps/v1
kind: Deployment
metadata: { name: crossfeed-coordinator }
spec:
  replicas: 2
  selector: { matchLabels: { app: crossfeed-coordinator } }
  template:
    metadata:
      labels: { app: crossfeed-coordinator }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "9433" }
    spec:
      containers:
        - name: node
          args: [node, coordinator, /etc/crossfeed/crossfeed.toml, --workers=4, "--listen=0.0.0.0:7400", "--advertise=$(POD_IP)"]
          resources: { requests: { cpu: 1, memory: 1Gi } }
          startupProbe: { httpGet: { path: /health/live, port: 9433 }, periodSeconds: 2, failureThreshold: 60 }
          livenessProbe: { httpGet: { path: /health/live, port: 9433 }, timeoutSeconds: 5 }
---
# One Deployment per source shard. The second replica is a standby.
apiVersion: apps/v1
kind: Deployment
metadata: { name: crossfeed-capture-erp-0 }
spec:
  replicas: 2
  selector: { matchLabels: { app: crossfeed-capture-erp-0 } }
  template:
    metadata:
      labels: { app: crossfeed-capture-erp-0 }
    spec:
      containers:
        - name: node
          args: [node, capture, /etc/crossfeed/crossfeed.toml, --source=erp, --shard=0]
          resources: { requests: { cpu: 1, memory: 2Gi } }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: crossfeed-worker }
spec:
  replicas: 4
  selector: { matchLabels: { app: crossfeed-worker } }
  template:
    metadata:
      labels: { app: crossfeed-worker }
    spec:
      containers:
        - name: node
          args: [node, worker, /etc/crossfeed/crossfeed.toml, "--listen=0.0.0.0:7400", "--advertise=$(POD_IP)"]
          resources: { requests: { cpu: 1, memory: 8Gi } }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: crossfeed-compactor }
spec:
  replicas: 1
  selector: { matchLabels: { app: crossfeed-compactor } }
  template:
    metadata:
      labels: { app: crossfeed-compactor }
    spec:
      containers:
        - name: node
          args: [node, compactor, /etc/crossfeed/crossfeed.toml]
          resources: { requests: { cpu: 1, memory: 4Gi } }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: crossfeed-gateway }
spec:
  replicas: 2
  selector: { matchLabels: { app: crossfeed-gateway } }
  template:
    metadata:
      labels: { app: crossfeed-gateway }
    spec:
      containers:
        - name: node
          args: [node, gateway, /etc/crossfeed/crossfeed.toml, "--listen=0.0.0.0:5433"]
          resources: { requests: { cpu: 4, memory: 8Gi } }
          readinessProbe: { tcpSocket: { port: 5433 } }
---
apiVersion: v1
kind: Service
metadata: { name: crossfeed }
spec:
  selector: { app: crossfeed-gateway }
  ports: [{ name: postgresql, port: 5432, targetPort: 5433 }]
