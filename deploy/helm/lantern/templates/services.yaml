apiVersion: v1
kind: Service
metadata:
  name: {{ include "lantern.name" . }}
  labels: {{- include "lantern.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  ipFamilyPolicy: {{ .Values.service.ipFamilyPolicy }}
  selector: {{- include "lantern.selectorLabels" . | nindent 4 }}
  ports:
    - { name: api, port: {{ .Values.service.port }}, targetPort: api }
---
# Gives each node its advertised name, which must also resolve while it starts and drains.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "lantern.name" . }}-nodes
  labels: {{- include "lantern.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "lantern.selectorLabels" . | nindent 4 }}
  ports:
    - { name: api, port: 7700, targetPort: api }
