{{- if not (kindIs "bool" .Values.found) }}{{ fail "set `found` to true for a new cluster, or to false for one that exists" }}{{ end }}
{{- if and (lt (int .Values.nodes) 6) (not .Values.volume.persistent) }}
{{- fail "without persistent volumes a cluster needs six `nodes` or more, since a replica can move only within its zone" }}
{{- end }}
# One set for all zones. A set for each would restart a pod in every zone at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "pennyrail.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodes }}
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while a zone is down, and no disruption budget applies to it. See deploy/restart-pods.
  # The null removes the default that a set of the chart before has been given.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{- include "pennyrail.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pennyrail.labels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      # A Service called pennyrail would otherwise set variables that the program reads.
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ ternary 10 150 .Values.volume.persistent }}
      securityContext: { runAsNonRoot: true, runAsUser: 7100, runAsGroup: 7100, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "pennyrail.labels" . | nindent 14 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "pennyrail.labels" . | nindent 18 }}
      {{- if .Values.found }}
      initContainers:
        # If this pod ever loses its volume, the archive refuses a second founding.
        - name: found
          command: [sh, -c, '[ "$POD" != {{ .Release.Name }}-0 ] || [ -e /data/founded ] || { pennyrail init "$@" && touch /data/founded; }', found]
          args:
            {{- include "pennyrail.identity" . | nindent 12 }}
            {{- range .Values.initFlags }}
            - {{ . | quote }}
            {{- end }}
          {{- include "pennyrail.container" . | nindent 10 }}
      {{- end }}
      containers:
        - name: pennyrail
          command: [pennyrail, node]
          args:
            {{- include "pennyrail.identity" . | nindent 12 }}
            - {{ printf "--http=%s:7101" (include "pennyrail.listen" .) | quote }}
            - --credentials=/credentials
            {{- range until 3 }}
            - --join={{ $.Release.Name }}-{{ . }}.{{ include "pennyrail.domain" $ }}:7100
            {{- end }}
            {{- range .Values.nodeFlags }}
            - {{ . | quote }}
            {{- end }}
          {{- include "pennyrail.container" . | nindent 10 }}
          ports:
            - { name: nodes, containerPort: 7100 }
            - { name: https, containerPort: 7101 }
          readinessProbe:
            httpGet: { path: /readyz, port: 7101, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 1
          {{- if .Values.volume.persistent }}
          # A node may take long to read its folder, or to find the others.
          startupProbe:
            httpGet: { path: /healthz, port: 7101, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: { path: /healthz, port: 7101, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          {{- else }}
          # A probe that restarted the container would run this too, and the notice would keep the node empty.
          lifecycle:
            preStop:
              exec: { command: [pennyrail, leave, --data=/data/node] }
          {{- end }}
      volumes:
        - name: credentials
          secret: { secretName: {{ .Values.credentials | quote }}, defaultMode: 0440 }
        # The witness must outlive the pod, and no power cut.
        - name: witness
          hostPath: { path: /dev/shm, type: Directory }
        {{- if not .Values.volume.persistent }}
        - name: data
          emptyDir: { sizeLimit: {{ .Values.volume.size | quote }} }
        {{- end }}
  {{- if .Values.volume.persistent }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ .Values.volume.size | quote }} } }
        {{- with .Values.volume.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
  {{- end }}
