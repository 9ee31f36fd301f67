{{/* What the roles' objects share. Most of these take a list: the chart's root, a role, and perhaps more. */}}

{{- define "sheaf.labels" -}}
app.kubernetes.io/name: sheaf
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* Objects are named after the letters, because a zone's own name need not fit in theirs. */}}
{{- define "sheaf.zones" -}}
{{- $zones := .Values.zones | default (list "a" "b" "c") }}
{{- if ne (len $zones) 3 }}{{ fail "zones must list three zones, or none" }}{{ end }}
{{- dict "a" (index $zones 0) "b" (index $zones 1) "c" (index $zones 2) | toJson }}
{{- end }}

{{- define "sheaf.nodesPerZone" }}{{ add .Values.shards .Values.shard.sparesPerZone }}{{ end }}

{{- define "sheaf.namesSettleSeconds" }}{{ add .Values.dnsCacheSeconds 2 }}{{ end }}

{{/* The third item is the pod's zone, or "". */}}
{{- define "sheaf.pod" -}}
{{- $values := (first .).Values }}
{{- $role := get $values (index . 1) }}
{{- $machines := deepCopy $role.nodeSelector }}
{{- if and $values.zones (last .) }}{{ $_ := set $machines $values.zoneLabel (last .) }}{{ end -}}
automountServiceAccountToken: {{ eq (index . 1) "job" }}
enableServiceLinks: false
securityContext: {{ toJson $values.podSecurityContext }}
nodeSelector: {{ toJson $machines }}
tolerations: {{ toJson $role.tolerations }}
{{- with $values.images.pullSecrets }}
imagePullSecrets: [{{ range . }}{name: {{ quote . }}}, {{ end }}]
{{- end }}
{{- end }}

{{/* The third item is the program, which names its image too. */}}
{{- define "sheaf.container" -}}
{{- $values := (first .).Values -}}
image: {{ get $values.images (last .) | quote }}
imagePullPolicy: {{ $values.images.pullPolicy }}
command: [{{ last . }}]
securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
resources: {{ toJson (get $values (index . 1)).resources }}
{{- end }}

{{/* The third item is the zone. A pod advertises its IP address, which no resolver can have stale. */}}
{{- define "sheaf.server" -}}
{{- $root := first . }}{{ $role := index . 1 -}}
name: {{ $role }}
{{ include "sheaf.container" (list $root $role "sheaf") }}
args:
  - {{ $role }}
  - --config=/etc/sheaf-server/server.toml
  - --name=$(POD)
  - --advertise=$(POD_IP)
  - --machine={{ ternary "$(POD)" "$(MACHINE)" $root.Values.oneMachine }}
  {{- with last . }}
  - --zone={{ . }}
  {{- end }}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
ports:
  - {name: sheaf, containerPort: 7100}
  - {name: http, containerPort: 7080}
  {{- if eq $role "router" }}
  - {name: grpc, containerPort: 7443}
  {{- end }}
livenessProbe: {httpGet: {path: /live, port: http}, timeoutSeconds: 5, failureThreshold: 6}
readinessProbe: {httpGet: {path: /ready, port: http}, timeoutSeconds: 2, periodSeconds: 2}
volumeMounts:
  {{- include "sheaf.mounts" . | nindent 2 }}
  - {name: server, mountPath: /etc/sheaf-server}
  {{- if eq $role "shard" }}
  - {name: data, mountPath: /var/lib/sheaf}
  {{- else if eq $role "controller" }}
  - {name: etcd-tls, mountPath: /etc/etcd-tls}
  {{- end }}
{{- end }}

{{- define "sheaf.mounts" -}}
- {name: config, mountPath: /etc/sheaf}
- {name: tls, mountPath: /etc/sheaf-tls}
{{- end }}

{{/* These three take a key of tls.secrets in place of a role. */}}
{{- define "sheaf.volumes" -}}
- {name: config, configMap: {name: {{ (first .).Release.Name }}-config}}
- {name: tls, secret: {{ include "sheaf.secret" . }}}
{{- end }}

{{- define "sheaf.secretName" -}}
{{ get (first .).Values.tls.secrets (last .) | default (print (first .).Release.Name "-" (last .)) }}
{{- end }}

{{- define "sheaf.secret" -}}
{secretName: {{ include "sheaf.secretName" . | quote }}, defaultMode: 0440}
{{- end }}

{{- define "sheaf.server.volumes" -}}
{{ include "sheaf.volumes" . }}
- {name: server, downwardAPI: {items: [{path: server.toml, fieldRef: {fieldPath: "metadata.annotations['sheaf/config']"}}]}}
{{- end }}

{{- define "sheaf.claim" -}}
{{- $storage := (get (first .).Values (last .)).storage -}}
metadata: {name: data}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: {{ $storage.size }}}}
  {{- with $storage.className }}
  storageClassName: {{ quote . }}
  {{- end }}
{{- end }}

{{/* For a role of three pods: never two on a machine, and in three zones if there are three. */}}
{{- define "sheaf.apart" -}}
{{- $values := (first .).Values }}
{{- $peers := dict "matchLabels" (include "sheaf.labels" . | fromYaml) | toJson }}
{{- if not $values.oneMachine -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - {topologyKey: kubernetes.io/hostname, labelSelector: {{ $peers }}}
topologySpreadConstraints:
  - topologyKey: {{ $values.zoneLabel }}
    maxSkew: 1
    whenUnsatisfiable: {{ empty $values.zones | ternary "ScheduleAnyway" "DoNotSchedule" }}
    labelSelector: {{ $peers }}
{{- end }}
{{- end }}

{{/* Gives each pod a name, also before it is ready, since readiness needs others to reach it. The third item is a port. */}}
{{- define "sheaf.names" -}}
apiVersion: v1
kind: Service
{{ include "sheaf.metadata" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "sheaf.labels" . | nindent 4 }}
  ports: [{port: {{ last . }}}]
{{- end }}

{{/* For a role of three pods. */}}
{{- define "sheaf.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "sheaf.metadata" . }}
spec:
  minAvailable: 2
  selector:
    matchLabels: {{- include "sheaf.labels" . | nindent 6 }}
{{- end }}

{{/*
The spec of one budget for all zones. The further items are a zone's pods, and how many may be evicted. It gives an
absolute number, because Kubernetes leaves a zone that has no pod out of the total.
*/}}
{{- define "sheaf.zonesBudget" -}}
{{- $drained := (first .).Values.shard.drainZone }}{{ $each := index . 2 -}}
minAvailable: {{ empty $drained | ternary (sub (mul 3 $each) (last .)) (mul 2 $each) }}
selector:
  matchLabels: {{- include "sheaf.labels" . | nindent 4 }}
  {{- range $letter, $zone := include "sheaf.zones" (first .) | fromJson }}
  {{- if eq $zone $drained }}
  matchExpressions: [{key: sheaf/zone, operator: NotIn, values: [{{ $letter }}]}]
  {{- end }}
  {{- end }}
{{- end }}

{{- define "sheaf.metadata" -}}
metadata:
  name: {{ (first .).Release.Name }}-{{ index . 1 }}
  labels: {{- include "sheaf.labels" . | nindent 4 }}
{{- end }}
