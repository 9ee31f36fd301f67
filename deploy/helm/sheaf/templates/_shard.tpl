{{/* A shard node's pod, less its labels. Takes the root, a zone's letter and its name. */}}
{{- define "sheaf.shard.pod" -}}
{{- $root := first . }}{{ $values := $root.Values }}{{ $role := list $root "shard" }}
{{- $all := dict "matchLabels" (include "sheaf.labels" $role | fromYaml) }}
{{- $elsewhere := dict "key" "sheaf/zone" "operator" "NotIn" "values" (list (index . 1)) }}
{{- $others := merge (dict "matchExpressions" (list $elsewhere)) $all }}
{{- include "sheaf.pod" (append $role (last .)) }}
{{- if not $values.oneMachine }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector: {{ ternary $others $all $values.shard.shareMachines | toJson }}
    {{- if not $values.zones }}
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm: {topologyKey: {{ $values.zoneLabel }}, labelSelector: {{ toJson $others }}}
    {{- end }}
{{- end }}
{{- /* A node on a copied volume would call the live cluster's addresses, and give up its rows for theirs. */}}
{{- if not (or $values.init $values.restore) }}
schedulingGates: [{name: sheaf/restore}]
{{- else if ne ($values.restore | default "none") "none" }}
initContainers:
  - name: stamp
    {{- include "sheaf.container" (append $role "sheaf") | nindent 4 }}
    args: [restore, --id={{ $values.restore }}, --if-needed, /var/lib/sheaf/shard]
    volumeMounts: [{name: data, mountPath: /var/lib/sheaf}]
{{- end }}
containers:
  - {{- include "sheaf.server" (append $role (last .)) | nindent 4 }}
volumes: {{- include "sheaf.server.volumes" (list $root "node") | nindent 2 }}
{{- end }}

{{/* A label by which the rollout tells outdated pods. Takes the same. */}}
{{- define "sheaf.shard.revision" -}}
r{{ print (include "sheaf.shard.pod" .) (include "sheaf.annotations" (list (first .) "shard")) | sha256sum | trunc 16 }}
{{- end }}

{{/*
One budget for all zones, since any two nodes of different zones may hold the same shard. Takes the root and how many
may be evicted. The rollout applies it too, so it carries Helm's marks of ownership.
*/}}
{{- define "sheaf.shard.budget" -}}
{{- $root := first . }}{{ $role := list $root "shard" }}{{ $drained := $root.Values.shard.drainZone -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "sheaf.metadata" $role }}
    app.kubernetes.io/managed-by: Helm
  annotations:
    meta.helm.sh/release-name: {{ quote $root.Release.Name }}
    meta.helm.sh/release-namespace: {{ quote $root.Release.Namespace }}
spec: {{- include "sheaf.zonesBudget" (list $root "shard" (include "sheaf.nodesPerZone" $root) (last .)) | nindent 2 }}
{{- end }}

{{/* Not empty if this upgrade is seen to have shard nodes to replace, or an earlier job is unfinished. */}}
{{- define "sheaf.shard.isOutdated" -}}
{{- if .Release.IsUpgrade }}
{{- if lookup "batch/v1" "Job" .Release.Namespace (print .Release.Name "-roll") }}yes{{ end }}
{{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-shard-" $letter) }}
{{- $isSame := get .spec.template.metadata.labels "sheaf/revision" | eq (include "sheaf.shard.revision" (list $ $letter $zone)) }}
{{- $isRolled := eq (dig "status" "updatedReplicas" 0 . | int) (dig "status" "replicas" 0 . | int) }}
{{- if not (and $isSame $isRolled) }}yes{{ end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{/* Refuses values that would take replicas away, and pods that the rollout would wait for in vain. */}}
{{- define "sheaf.shard.check" -}}
{{- $zones := include "sheaf.zones" . | fromJson }}
{{- if not (has .Values.shard.drainZone (append (values $zones) "")) }}{{ fail "shard.drainZone is none of the zones" }}{{ end }}
{{- if and .Values.shard.shareMachines (not .Values.zones) }}
{{- fail "shard.shareMachines needs zones, or one zone's nodes could take every machine" }}
{{- end }}
{{- range $letter, $zone := $zones }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-shard-" $letter) }}
{{- if and (gt (int .spec.replicas) (include "sheaf.nodesPerZone" $ | int)) (not $.Values.shard.allowShrink) }}
{{- fail "this removes shard nodes from every zone at once: run sheaf drain for each, then set shard.allowShrink" }}
{{- end }}
{{- if not (has (print "--zone=" $zone) (first .spec.template.spec.containers).args) }}
{{- fail "zones cannot change, because the volumes stay where they are" }}
{{- end }}
{{- if not (or $.Values.init $.Values.restore .spec.template.spec.schedulingGates) }}
{{- fail "init=false would hold back shard nodes that have already started: set restore=none" }}
{{- end }}
{{- $set := . }}{{ $revision := include "sheaf.shard.revision" (list $ $letter $zone) }}
{{- if ne (dig "status" "updatedReplicas" 0 . | int) (dig "status" "replicas" 0 . | int) }}
{{- range until (int .spec.replicas) }}
{{- $pod := print $set.metadata.name "-" . }}
{{- $labels := lookup "v1" "Pod" $.Release.Namespace $pod | dig "metadata" "labels" dict }}
{{- if and (eq (get $labels "sheaf/revision") $revision) (ne (get $labels "controller-revision-hash") $set.status.updateRevision) }}
{{- fail (print $pod "'s StatefulSet was changed outside Helm: change shard.podAnnotations, which restarts the nodes safely") }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
