{{- /*
The job that replaces outdated shard nodes, a zone at a time. Takes the root, Helm's event, and the letters of the zones
whose nodes have never served. Every step can be repeated, so a new pod just starts again.
Evictions know nothing of reservations, so none is allowed meanwhile.
`kubectl delete` must not wait: it can take a pod's successor of the same name for the pod, and hang.
*/}}
{{- define "sheaf.roll" -}}
{{- $root := first . }}{{ $unstarted := last . }}{{ $name := $root.Release.Name }}
{{- $zones := include "sheaf.zones" $root | fromJson }}
{{- $count := include "sheaf.nodesPerZone" $root }}
{{- $apply := "kubectl apply --server-side --field-manager=helm --force-conflicts --filename=/etc/sheaf/" }}
{{- $nodes := include "sheaf.labels" (list $root "shard") | replace ": " "=" | replace "\n" "," }}
{{- $stops := dict }}
{{- range $letter, $zone := $zones }}
{{- $revision := include "sheaf.shard.revision" (list $root $letter $zone) }}
{{- $_ := printf "kubectl delete pods --wait=false --selector=%s,sheaf/zone=%s,sheaf/revision!=%s" $nodes $letter $revision | set $stops $letter }}
{{- end -}}
apiVersion: batch/v1
kind: Job
{{ include "sheaf.metadata" (list $root "roll") }}
  annotations:
    helm.sh/hook: {{ index . 1 }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  podReplacementPolicy: Failed
  podFailurePolicy:
    rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget, status: "True"}]}]
  template:
    {{- include "sheaf.job.pod" $root | nindent 4 }}
      initContainers:
        {{- print $apply "no-evictions.yaml" | list $root "no-evictions" | include "sheaf.job.step" }}
        {{- /* A pod that has not started needs no reservation, and might stand in the way of one. */}}
        {{- range $letter, $stop := $stops }}
        {{- $which := has $letter $unstarted | ternary "" " --field-selector=status.phase=Pending" }}
        {{- list $root (print "unstarted-" $letter) (print $stop $which) | include "sheaf.job.step" }}
        {{- end }}
        {{- range empty $root.Values.etcd.existing | ternary (list "etcd" "controller") (list "controller") }}
        {{- printf "kubectl rollout status statefulset/%s-%s" $name . | list $root . | include "sheaf.job.step" }}
        {{- end }}
        {{- range $letter, $zone := $zones }}
        {{- $set := print $name "-shard-" $letter }}
        {{- if not (has $letter $unstarted) }}
        {{- $reserve := printf "sheaf safe-to-stop --cluster=/etc/sheaf --wait-s=86400 --reserve=%s-roll --zone=%s" $name $zone }}
        {{- list $root (print "reserve-" $letter) $reserve | include "sheaf.job.step" }}
        {{- list $root (print "stop-" $letter) (get $stops $letter) | include "sheaf.job.step" }}
        {{- end }}
        {{- include "sheaf.job.await" (list $set "updatedReplicas" $count) | list $root (print "replaced-" $letter) | include "sheaf.job.step" }}
        {{- include "sheaf.job.await" (list $set "readyReplicas" $count) | list $root (print "ready-" $letter) | include "sheaf.job.step" }}
        {{- end }}
      {{- $evictions := print $apply "evictions.yaml" | list $root "evictions" | include "sheaf.job.step" }}
      {{- if eq (len $unstarted) 3 }}
      containers: {{- $evictions }}
      {{- else }}
        {{- $evictions }}
      containers:
        {{- printf "sheaf release --cluster=/etc/sheaf %s-roll" $name | list $root "release" | include "sheaf.job.step" }}
      {{- end }}
{{- end }}

{{- $name := .Release.Name }}
{{- $isUnfounded := and .Values.init (not (lookup "v1" "ConfigMap" .Release.Namespace (print $name "-founded"))) }}
{{- $unstarted := list }}{{ $isBlind := false }}
{{- range $letter, $_ := include "sheaf.zones" . | fromJson }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $name "-shard-" $letter) }}
{{- if and (or $isUnfounded .spec.template.spec.schedulingGates) (not .status.readyReplicas) }}
{{- $unstarted = append $unstarted $letter }}
{{- end }}
{{- else }}
{{- $isBlind = true }}
{{- end }}
{{- end }}
{{- $isOutdated := and (not $isBlind) (include "sheaf.shard.isOutdated" .) }}
{{ include "sheaf.roll" (list . (ternary "post-upgrade,post-rollback" "post-rollback" $isBlind) list) }}
{{- if $isOutdated }}
---
{{ include "sheaf.roll" (list . "post-upgrade" $unstarted) }}
{{- end }}
{{- /*
Helm deletes the job of this name before it makes this one, which has no pod. So none outlives its revision.
Files that are rendered without a cluster leave it out, since other tools refuse two objects of one name.
*/}}
{{- if lookup "v1" "ConfigMap" .Release.Namespace "" }}
---
apiVersion: batch/v1
kind: Job
{{ include "sheaf.metadata" (list . "roll") }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback,pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  completions: 0
  template:
    {{- include "sheaf.job.pod" . | nindent 4 }}
      containers:
        {{- list . "never" "sheaf --version" | include "sheaf.job.step" }}
{{- end }}
