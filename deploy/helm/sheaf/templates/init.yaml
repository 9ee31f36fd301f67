{{- /*
A new cluster looks just like one whose volumes are away, so the record that it was founded is kept in Kubernetes.
The step "once" makes that record, and fails if it exists. So at most one pod ever reaches `sheaf init`, however often
this job is applied. The record is no part of the release, and outlasts it.
*/}}
{{- $name := .Release.Name }}
{{- if and .Values.init (not (lookup "v1" "ConfigMap" .Release.Namespace (print $name "-founded"))) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-init-{{ .Release.Revision }}
  labels: {{- include "sheaf.labels" (list . "init") | nindent 4 }}
spec:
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
