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

{{/* The part of a pod's spec that nodes and backups share. */}}
{{- define "lantern.podSettings" -}}
serviceAccountName: {{ include "lantern.serviceAccountName" . }}
# A service named lantern would set LANTERN_* variables.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* The part of a container that nodes and backups share. */}}
{{- define "lantern.containerSettings" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
env:
  - name: POD_NAME
    valueFrom: { fieldRef: { fieldPath: metadata.name } }
  # Kubernetes 1.35 and later copy this label from the host. Without it, the node has no zone.
  - name: LANTERN_ZONE
    valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
  - name: AWS_REGION
    value: {{ quote .Values.region }}
  {{- range .Values.extraEnv }}
  - {{ toJson . }}
  {{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "lantern.bucketArguments" -}}
- {{ required "set bucket to s3://NAME/PREFIX" .Values.bucket | printf "--bucket=%s" | quote }}
{{- with .Values.endpoint }}
- {{ printf "--endpoint=%s" . | quote }}
{{- end }}
{{- end }}
