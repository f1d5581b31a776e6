# The database, as s3://NAME/PREFIX. Required.
bucket: ""
region: us-east-1
# The URL of another S3-compatible store. Empty selects AWS.
endpoint: ""

image:
  # Build the repository's Dockerfile, and push it to your registry.
  repository: lantern
  # Empty selects the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

replicaCount: 3

# --retention: how long a new tenant can be restored. With 0, nothing can be undone, and deleted data leaves the bucket in 15 minutes.
retention: 7d

backup:
  # Where a CronJob backs the database up to, as s3://NAME/PREFIX. Empty creates no CronJob.
  bucket: ""
  # Empty selects those of the database.
  region: ""
  endpoint: ""
  # A Secret like credentialsSecretName. Empty selects the nodes' credentials.
  credentialsSecretName: ""
  schedule: "17 */6 * * *"
  # --keep: how long each run's state stays restorable after the next run.
  keep: 7d
  resources:
    requests: { cpu: 1, memory: 2Gi }

# Credentials for the bucket: a workload identity, or else a Secret with static keys.
serviceAccount:
  create: true
  name: ""
  # For example, eks.amazonaws.com/role-arn: arn:aws:iam::ACCOUNT:role/lantern
  annotations: {}
# A Secret with the keys AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
credentialsSecretName: ""

auth:
  # false gives everyone who reaches a node full access.
  enabled: true
  # A Secret with the key keys.json, which `lantern token add-key` writes.
  secretName: lantern-auth

tls:
  # A Secret with the keys tls.crt and tls.key. Empty serves plain HTTP.
  secretName: ""
  # The key of that Secret with the issuing authority, if the system does not trust it.
  caKey: ""

cache:
  # --cache-limit. Keep it about 10% below volumeSize.
  limit: 90GiB
  volumeSize: 100Gi
  # true claims a volume for each node, which stays warm through a restart. false uses the host's disk.
  persistent: true
  storageClassName: ""

# --memory-limit. Leave the rest of the container's memory to the page cache.
memoryLimit: 10GiB
# --cores. There is no CPU limit, because throttling would stall commits.
cores: 4
resources:
  requests: { cpu: 4, memory: 16Gi }
  limits: { memory: 16Gi }

shutdownGraceSeconds: 10

# A rolling update waits this long after a node is ready, while that node gets its tenants back and warms its cache.
minReadySeconds: 30
extraArgs: []
extraEnv: []

# Nodes and backups get these too, as they do `extraEnv`. Use them for a private authority that AWS_CA_BUNDLE names.
extraVolumes: []
extraVolumeMounts: []

service:
  type: ClusterIP
  port: 7700
  ipFamilyPolicy: PreferDualStack
  annotations: {}
clusterDomain: cluster.local

# What the scheduler does if it cannot spread the nodes evenly: ScheduleAnyway or DoNotSchedule.
# Empty removes a constraint. Remove that of zones if the hosts have no label topology.kubernetes.io/zone.
topologySpread:
  zone: ScheduleAnyway
  host: ScheduleAnyway

podDisruptionBudget:
  maxUnavailable: 1

metrics:
  # The next two need the Prometheus Operator.
  podMonitor: false
  prometheusRule: false
  # A ConfigMap for Grafana's dashboard sidecar.
  dashboard: false
  # Labels that select those objects.
  labels: {}
  # A Secret with the key token: any Lantern token.
  tokenSecretName: lantern-metrics

podAnnotations: {}
podLabels: {}
nodeSelector: {}
tolerations: []
affinity: {}
