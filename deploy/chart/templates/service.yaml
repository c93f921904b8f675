# It names each pod. Every pod is unready while any one is away, so the names must not go by readiness.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "pennyrail.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "pennyrail.labels" . | nindent 4 }}
  ports:
    - { name: nodes, port: 7100 }
    - { name: https, port: 7101 }
