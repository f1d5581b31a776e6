{{- if .Values.backup.bucket }}
apiVersion: batch/v1
kind: CronJob
metadata:
  # The name of a CronJob has at most 52 characters.
  name: {{ include "lantern.name" . | trunc 45 | trimSuffix "-" }}-backup
  labels: {{- include "lantern.labels" . | nindent 4 }}
spec:
  schedule: {{ quote .Values.backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        metadata:
          # With another name, the selectors of the nodes do not match this pod.
          labels: {{ merge (dict "app.kubernetes.io/name" "lantern-backup") (include "lantern.labels" . | fromYaml) .Values.podLabels | toJson }}
          annotations: {{ toJson .Values.podAnnotations }}
        spec:
          {{- include "lantern.podSettings" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: backup
              {{- include "lantern.containerSettings" . | nindent 14 }}
              args:
                - backup
                {{- include "lantern.bucketArguments" . | nindent 16 }}
                - {{ print "--to=" .Values.backup.bucket | quote }}
                - {{ print "--keep=" .Values.backup.keep | quote }}
                {{- with .Values.backup.region }}
                - {{ print "--to-region=" . | quote }}
                {{- end }}
                {{- with .Values.backup.endpoint }}
                - {{ print "--to-endpoint=" . | quote }}
                {{- end }}
              envFrom:
                {{- with .Values.credentialsSecretName }}
                - secretRef: { name: {{ quote . }} }
                {{- end }}
                {{- with .Values.backup.credentialsSecretName }}
                - { prefix: LANTERN_BACKUP_, secretRef: { name: {{ quote . }} } }
                {{- end }}
              resources: {{ toJson .Values.backup.resources }}
              volumeMounts: {{ toJson .Values.extraVolumeMounts }}
          volumes: {{ toJson .Values.extraVolumes }}
{{- end }}
