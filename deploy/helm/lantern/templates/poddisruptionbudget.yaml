apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "lantern.name" . }}
  labels: {{- include "lantern.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ .Values.podDisruptionBudget.maxUnavailable }}
  selector:
    matchLabels: {{- include "lantern.selectorLabels" . | nindent 6 }}
