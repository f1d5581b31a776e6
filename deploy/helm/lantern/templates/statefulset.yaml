{{- $name := include "lantern.name" . }}
{{- $scheme := include "lantern.scheme" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "lantern.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ .Values.replicaCount }}
  # Under Parallel, a rolling update ignores unready pods with lower ordinals, and Kubernetes 1.33 ignores minReadySeconds.
  podManagementPolicy: OrderedReady
  minReadySeconds: {{ .Values.minReadySeconds }}
  selector:
    matchLabels: {{- include "lantern.selectorLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- merge (include "lantern.labels" . | fromYaml) .Values.podLabels | toYaml | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "lantern.podSettings" . | nindent 6 }}
      # A drain takes at most 30 s, and runs during the grace period.
      terminationGracePeriodSeconds: {{ add (max 30 .Values.shutdownGraceSeconds) 10 }}
      affinity: {{ toJson .Values.affinity }}
      topologySpreadConstraints:
        {{- range $domain, $key := dict "zone" "topology.kubernetes.io/zone" "host" "kubernetes.io/hostname" }}
        {{- with get $.Values.topologySpread $domain }}
        - maxSkew: 1
          topologyKey: {{ $key }}
          whenUnsatisfiable: {{ . }}
          labelSelector:
            matchLabels: {{- include "lantern.selectorLabels" $ | nindent 14 }}
        {{- end }}
        {{- end }}
      containers:
        - name: lantern
          {{- include "lantern.containerSettings" . | nindent 10 }}
          args:
            - serve
            {{- include "lantern.bucketArguments" . | nindent 12 }}
            - {{ print "--retention=" .Values.retention | quote }}
            - "--listen=[::]:7700"
            - --advertise={{ $scheme }}://$(POD_NAME).{{ $name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7700
            - --cache-dir=/var/cache/lantern
            - --cache-limit={{ .Values.cache.limit }}
            - --memory-limit={{ .Values.memoryLimit }}
            - --cores={{ .Values.cores }}
            - --shutdown-grace={{ .Values.shutdownGraceSeconds }}s
            {{- if .Values.auth.enabled }}
            - --auth-keys=/etc/lantern/auth/keys.json
            {{- else }}
            - --no-auth
            {{- end }}
            {{- if .Values.tls.secretName }}
            - --tls-cert=/etc/lantern/tls/tls.crt
            - --tls-key=/etc/lantern/tls/tls.key
            {{- with .Values.tls.caKey }}
            - --tls-ca=/etc/lantern/tls/{{ . }}
            {{- end }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          {{- with .Values.credentialsSecretName }}
          envFrom:
            - secretRef: { name: {{ quote . }} }
          {{- end }}
          ports:
            - { name: api, containerPort: 7700 }
          # A node answers only once it has reached the bucket.
          startupProbe:
            httpGet: { path: /healthz, port: api, scheme: {{ upper $scheme }} }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: api, scheme: {{ upper $scheme }} }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: api, scheme: {{ upper $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: cache, mountPath: /var/cache/lantern }
            {{- if .Values.auth.enabled }}
            - { name: auth, mountPath: /etc/lantern/auth, readOnly: true }
            {{- end }}
            {{- if .Values.tls.secretName }}
            - { name: tls, mountPath: /etc/lantern/tls, readOnly: true }
            {{- end }}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- range .Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
        {{- if not .Values.cache.persistent }}
        - { name: cache, emptyDir: { sizeLimit: {{ .Values.cache.volumeSize }} } }
        {{- end }}
        {{- if .Values.auth.enabled }}
        - { name: auth, secret: { secretName: {{ quote .Values.auth.secretName }} } }
        {{- end }}
        {{- with .Values.tls.secretName }}
        - { name: tls, secret: { secretName: {{ quote . }} } }
        {{- end }}
  {{- if .Values.cache.persistent }}
  # A cache holds tenants' data, and only a running node erases it.
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Delete, whenScaled: Delete }
  volumeClaimTemplates:
    - metadata: { name: cache }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.cache.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ .Values.cache.volumeSize }} } }
  {{- end }}
