{{- /*
A new cluster looks just like one whose volumes are away, so the record that it was founded is kept in Kubernetes.
The step "once" makes that record, and fails if it exists. So at most one pod ever reaches `sheaf init`, however often
this job is applied. The record is no part of the release, and outlasts it.
*/}}
{{- define "sheaf.init.spec" }}
{{- $name := .Release.Name }}
  podFailurePolicy:
    rules: [{action: FailJob, onExitCodes: {containerName: once, operator: In, values: [1]}}]
  template:
    {{- include "sheaf.job.pod" . | nindent 4 }}
      initContainers:
        {{- include "sheaf.job.await" (list (print $name "-controller") "readyReplicas" 3) | list . "controllers" | include "sheaf.job.step" }}
        {{- /* With every node there, each shard gets one seat in each zone. */}}
        {{- range $letter, $_ := include "sheaf.zones" . | fromJson }}
        {{- $ready := list (print $name "-shard-" $letter) "readyReplicas" (include "sheaf.nodesPerZone" $) }}
        {{- include "sheaf.job.await" $ready | list $ (print "nodes-" $letter) | include "sheaf.job.step" }}
        {{- end }}
        {{- printf "kubectl create configmap %s-founded" $name | list . "once" | include "sheaf.job.step" }}
      containers:
        {{- list . "init" "sheaf init --cluster=/etc/sheaf --if-new --wait=600" | include "sheaf.job.step" }}
{{- end }}

{{- $name := .Release.Name }}
{{- $isFounded := lookup "v1" "ConfigMap" .Release.Namespace (print $name "-founded") }}
{{- $specs := dict }}
{{- if and .Values.init (not $isFounded) }}
{{- $_ := include "sheaf.init.spec" . | fromYaml | toJson | set $specs (print $name "-init-" .Release.Revision) }}
{{- end }}
{{- /* A job that has succeeded stays in later revisions, unchanged, so that a rollback does not run it again. */}}
{{- range lookup "batch/v1" "Job" .Release.Namespace "" | dig "items" list }}
{{- $spec := dig "metadata" "annotations" "sheaf/init-spec" "" . }}
{{- $isOurs := dig "metadata" "labels" "app.kubernetes.io/instance" "" . | eq $name }}
{{- if and $spec $isOurs .status.succeeded }}
{{- $_ := set $specs .metadata.name $spec }}
{{- end }}
{{- end }}
{{- range $job, $spec := $specs }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $job }}
  labels: {{- include "sheaf.labels" (list $ "init") | nindent 4 }}
  annotations: {sheaf/init-spec: {{ toJson $spec }}}
spec: {{ $spec }}
{{- end }}
{{- /* A cluster that came from elsewhere gets the record too. Helm does not delete a hook with the release. */}}
{{- if not (or .Values.init $isFounded) }}
---
apiVersion: v1
kind: ConfigMap
{{ include "sheaf.metadata" (list . "founded") }}
  annotations:
    helm.sh/hook: pre-install,pre-upgrade
{{- end }}
