{{- if .Values.serviceAccount.create }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "lantern.serviceAccountName" . }}
  labels: {{- include "lantern.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
# A node never calls the Kubernetes API. A workload identity mounts a token of its own.
automountServiceAccountToken: false
{{- end }}
