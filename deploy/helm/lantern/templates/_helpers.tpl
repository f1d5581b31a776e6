{{- define "lantern.name" -}}
{{- ternary .Release.Name (printf "%s-lantern" .Release.Name) (contains "lantern" .Release.Name) | trunc 52 | trimSuffix "-" -}}
{{- end }}

{{- define "lantern.selectorLabels" -}}
app.kubernetes.io/name: lantern
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "lantern.labels" -}}
{{ include "lantern.selectorLabels" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "lantern.scheme" -}}
{{- if .Values.tls.secretName }}https{{ else }}http{{ end -}}
{{- end }}

{{- define "lantern.serviceAccountName" -}}
{{- .Values.serviceAccount.name | default (ternary (include "lantern.name" .) "default" .Values.serviceAccount.create) -}}
{{- end }}
