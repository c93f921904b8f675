{{- define "pennyrail.labels" -}}
app.kubernetes.io/name: pennyrail
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- /* What follows a pod's name in its address. */}}
{{- define "pennyrail.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- /* `helm upgrade --reuse-values` gives no default to a value that the last chart lacked. */}}
{{- define "pennyrail.listen" -}}
{{ .Values.listen | default "[::]" }}
{{- end }}

{{- /* The flags that `init` and `node` share. */}}
{{- define "pennyrail.identity" -}}
- --data=/data/node
- --name=$(POD)
- --machine=$(MACHINE)
- --zone=$(ZONE)
- {{ printf "--listen=%s:7100" (include "pennyrail.listen" .) | quote }}
- --advertise=$(POD).{{ include "pennyrail.domain" . }}:7100
- {{ printf "--archive=%s" (required "set `archive`, such as s3://my-bucket/ledger" .Values.archive) | quote }}
- --witness-dir=/witness
{{- end }}

{{- /* What their containers share. */}}
{{- define "pennyrail.container" -}}
image: {{ required "set `image` to one that you have built from deploy/Containerfile" .Values.image | quote }}
env:
  - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
  - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
envFrom:
  - secretRef: { name: {{ .Values.environment | quote }} }
volumeMounts:
  - { name: data, mountPath: /data }
  - { name: witness, mountPath: /witness }
  - { name: credentials, mountPath: /credentials, readOnly: true }
resources:
  requests: { cpu: {{ .Values.cpu | quote }}, memory: {{ .Values.memory | quote }} }
  limits: { memory: {{ .Values.memory | quote }} }
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}
