# Five voters and three workers, spread over the zones. Clients connect to weir:5455.
#
# A pod learns its zone from a label that Kubernetes 1.35 copies from its node. Before that version the label is empty, and all
# workers count as one zone: make a StatefulSet for each zone instead, with a nodeSelector and its own --zone.
#
#     docker build -t weir:0.4.0 .          # and put it where your cluster finds images
#     weir certs --dir certs weir,localhost,$(echo log-{0..4}.weir-nodes worker-{0..31}.weir-nodes | tr ' ' ,)
#     kubectl create secret generic weir-certs --from-file certs/weir
#     kubectl apply -f packaging/kubernetes.yaml
#     kubectl exec log-0 -- weir init --workers 3 --certs /etc/weir/certs \
#         --log log-0.weir-nodes:5456,log-1.weir-nodes:5456,log-2.weir-nodes:5456,log-3.weir-nodes:5456,log-4.weir-nodes:5456
apiVersion: v1
kind: Service
metadata: {name: weir-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: weir}
  ports:
    - {name: nodes, port: 5456}
---
apiVersion: v1
kind: Service
metadata: {name: weir}
spec:
  selector: {app: weir, role: worker}
  ports:
    - {name: sql, port: 5455}
    - {name: http, port: 5457}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: weir}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weir}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: log}
spec:
  serviceName: weir-nodes
  replicas: 5
  # No node is ready until the others run. The next may be stopped once the last is ready, unless another is down: `weir status --nodes` says that.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: weir, role: log}
  template:
    metadata:
      labels: {app: weir, role: log}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 5455}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weir, role: log}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weir, role: log}
      containers:
        - name: weir
          image: weir:0.4.0
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          args:
            - node
            - --dir=/var/lib/weir/node
            - --certs=/etc/weir/certs
            - --log=log-0.weir-nodes:5456,log-1.weir-nodes:5456,log-2.weir-nodes:5456,log-3.weir-nodes:5456,log-4.weir-nodes:5456
            - --advertise=$(POD).weir-nodes:5456
            - --zone=$(ZONE)
            - --listen=0.0.0.0:5456
            - --sql=0.0.0.0:5455
            - --http=0.0.0.0:5457
            - --memory=1GiB
            - --threads=1
          resources:
            requests: {cpu: 1, memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 5457}
            periodSeconds: 1
          volumeMounts:
            - {name: data, mountPath: /var/lib/weir}
            - {name: certs, mountPath: /etc/weir/certs, readOnly: true}
            - {name: receipt, mountPath: /dev/shm}
      volumes:
        # It outlasts a restart of the container, so that a crash does not count as a reboot.
        - {name: receipt, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: certs, secret: {secretName: weir-certs, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: weir-nodes
  replicas: 3
  # No node is ready until the others run. The next may be stopped once the last is ready, unless another is down: `weir status --nodes` says that.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: weir, role: worker}
  template:
    metadata:
      labels: {app: weir, role: worker}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 5455}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weir, role: worker}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weir, role: worker}
      containers:
        - name: weir
          image: weir:0.4.0
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          args:
            - node
            - --dir=/var/lib/weir/node
            - --certs=/etc/weir/certs
            - --log=log-0.weir-nodes:5456,log-1.weir-nodes:5456,log-2.weir-nodes:5456,log-3.weir-nodes:5456,log-4.weir-nodes:5456
            - --advertise=$(POD).weir-nodes:5456
            - --zone=$(ZONE)
            - --listen=0.0.0.0:5456
            - --sql=0.0.0.0:5455
            - --http=0.0.0.0:5457
            - --memory=7GiB
            - --threads=4
          resources:
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 5457}
            periodSeconds: 1
          volumeMounts:
            - {name: data, mountPath: /var/lib/weir}
            - {name: certs, mountPath: /etc/weir/certs, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: weir-certs, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
