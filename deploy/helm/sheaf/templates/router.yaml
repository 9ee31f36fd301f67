{{- $role := list . "router" }}
{{- $settle := include "sheaf.namesSettleSeconds" . -}}
# For gRPC callers. The name has the address of each ready router.
apiVersion: v1
kind: Service
{{ include "sheaf.metadata" $role }}
spec:
  clusterIP: None
  selector: {{- include "sheaf.labels" $role | nindent 4 }}
  ports: [{name: grpc, port: 7443}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "sheaf.metadata" $role }}
spec: {{- include "sheaf.zonesBudget" (list . "router" .Values.router.perZone 1) | nindent 2 }}
{{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-router-{{ $letter }}
  labels: {{- include "sheaf.labels" $role | nindent 4 }}
spec:
  replicas: {{ $.Values.router.perZone }}
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  # gRPC's libraries keep a name's addresses for about as long again as the name server does.
  minReadySeconds: {{ $settle }}
  selector:
    matchLabels:
      {{- include "sheaf.labels" $role | nindent 6 }}
      sheaf/zone: {{ $letter }}
  template:
    metadata:
      labels:
        {{- include "sheaf.labels" $role | nindent 8 }}
        sheaf/zone: {{ $letter }}
      annotations: {{ include "sheaf.annotations" $role }}
    spec:
      {{- include "sheaf.pod" (append $role $zone) | nindent 6 }}
      terminationGracePeriodSeconds: {{ add $settle 30 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "sheaf.labels" $role | nindent 14 }}
      containers:
        - {{- include "sheaf.server" (append $role $zone) | nindent 10 }}
          # It serves on until its address has left the name.
          lifecycle: {preStop: {sleep: {seconds: {{ $settle }}}}}
      volumes: {{- include "sheaf.server.volumes" $role | nindent 8 }}
{{- end }}
