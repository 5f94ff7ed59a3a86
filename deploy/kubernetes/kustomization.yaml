# Untested: these manifests have never been applied to a cluster.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml]
images:
  - { name: crossfeed, newName: REGISTRY/crossfeed, newTag: 0.5.0 }
# The map's name has a hash of its contents, so an edit restarts every node. Edited views and sources take effect
# only with `crossfeed apply`.
configMapGenerator:
  - name: crossfeed
    files: [crossfeed.toml]
# What all roles share.
patches:
  - target: { kind: Deployment }
    patch: |
      apiVersion: apps/v1
      kind: Deployment
      metadata: { name: any }
      spec:
        template:
          spec:
            automountServiceAccountToken: false
            # A node has no shutdown work.
            terminationGracePeriodSeconds: 1
            securityContext: { runAsNonRoot: true, fsGroup: 10001 }
            containers:
              - name: node
                image: crossfeed
                envFrom: [{ secretRef: { name: crossfeed } }]
                env: [{ name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }]
                volumeMounts:
                  - { name: config, mountPath: /etc/crossfeed }
                  - { name: tls, mountPath: /etc/crossfeed-tls }
                  - { name: cache, mountPath: /var/lib/crossfeed }
            volumes:
              - { name: config, configMap: { name: crossfeed } }
              - { name: tls, secret: { secretName: crossfeed-tls } }
              - { name: cache, emptyDir: {} }
