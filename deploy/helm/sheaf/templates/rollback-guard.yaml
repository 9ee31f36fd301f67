{{- /*
A rollback applies stored manifests, so no template can refuse it. This job does, before anything changes, if its
revision has another number of shard nodes than the cluster, would open a zone to evictions, or would take
etcd's majority.
*/}}
{{- $name := .Release.Name }}
{{- $require := "kubectl wait --timeout=2s --for=jsonpath=" }}
{{- $steps := list }}
{{- if not .Values.etcd.existing }}
{{- $steps = include "sheaf.etcd.guard" . | fromJsonArray | list . "etcd-keeps-its-majority" | append $steps }}
{{- end }}
{{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
{{- if eq $zone $.Values.shard.drainZone }}
{{- $isDrained := printf "%s{.spec.selector.matchExpressions[0].values[0]}=%s pdb/%s-shard" $require $letter $name }}
{{- $steps = list $ "zone-is-still-drained" $isDrained | append $steps }}
{{- end }}
{{- $hasAsMany := printf "%s{.spec.replicas}=%s statefulset/%s-shard-%s" $require (include "sheaf.nodesPerZone" $) $name $letter }}
{{- $steps = list $ (print "same-number-of-nodes-" $letter) $hasAsMany | append $steps }}
{{- end -}}
apiVersion: batch/v1
kind: Job
{{ include "sheaf.metadata" (list . "rollback-guard") }}
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    {{- include "sheaf.job.pod" . | nindent 4 }}
      initContainers:
        {{- range initial $steps }}{{ include "sheaf.job.step" . }}{{ end }}
      containers:
        {{- include "sheaf.job.step" (last $steps) }}
