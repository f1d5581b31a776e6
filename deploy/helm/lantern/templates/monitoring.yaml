{{- $name := include "lantern.name" . }}
{{- $labels := merge (include "lantern.labels" . | fromYaml) .Values.metrics.labels }}
{{- if .Values.metrics.podMonitor }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "lantern.selectorLabels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: api
      path: /metrics
      scheme: {{ include "lantern.scheme" . }}
      {{- if .Values.auth.enabled }}
      authorization:
        credentials: { name: {{ quote .Values.metrics.tokenSecretName }}, key: token }
      {{- end }}
      {{- if .Values.tls.secretName }}
      tlsConfig:
        serverName: {{ $name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
        {{- with .Values.tls.caKey }}
        ca:
          secret: { name: {{ quote $.Values.tls.secretName }}, key: {{ quote . }} }
        {{- end }}
      {{- end }}
{{- end }}
{{- if .Values.metrics.prometheusRule }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "files/alerts.yml" | nindent 2 }}
{{- end }}
{{- if .Values.metrics.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-dashboard
  labels: {{ merge (dict "grafana_dashboard" "1") $labels | toJson }}
data:
  lantern.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
