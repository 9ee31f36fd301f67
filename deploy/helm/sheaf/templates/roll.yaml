{{- /*
Replaces the outdated shard nodes, a zone at a time. Every step can be repeated, so a new pod just starts again.
Evictions know nothing of reservations, so none is allowed meanwhile.
`kubectl delete` must not wait: it can take a pod's successor of the same name for the pod, and hang.
*/}}
{{- $name := .Release.Name }}
{{- $count := include "sheaf.nodesPerZone" . }}
{{- $apply := "kubectl apply --server-side --field-manager=helm --force-conflicts --filename=/etc/sheaf/" }}
{{- $revisions := dict }}
{{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
{{- $_ := include "sheaf.shard.revision" (list $ $letter $zone) | set $revisions $letter }}
{{- end }}

{{- /* An upgrade leaves the job out if it sees that there is nothing to do, and no earlier one is unfinished. */}}
{{- $isNeeded := lookup "batch/v1" "Job" .Release.Namespace (print $name "-roll") | empty | not }}
{{- range $letter, $revision := $revisions }}
{{- $set := lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $name "-shard-" $letter) }}
{{- $isSame := dig "spec" "template" "metadata" "labels" "sheaf/revision" "" $set | eq $revision }}
{{- $isRolled := eq (dig "status" "updatedReplicas" 0 $set | int) (dig "status" "replicas" 0 $set | int) }}
{{- if not (and $isSame $isRolled) }}{{ $isNeeded = true }}{{ end }}
{{- end }}
apiVersion: batch/v1
kind: Job
{{ include "sheaf.metadata" (list . "roll") }}
  annotations:
    helm.sh/hook: post-rollback{{ if $isNeeded }},post-upgrade{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  podReplacementPolicy: Failed
  podFailurePolicy:
    rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget, status: "True"}]}]
  template:
    {{- include "sheaf.job.pod" . | nindent 4 }}
      initContainers:
        {{- range empty .Values.etcd.existing | ternary (list "etcd" "controller") (list "controller") }}
        {{- printf "kubectl rollout status statefulset/%s-%s" $name . | list $ . | include "sheaf.job.step" }}
        {{- end }}
        {{- print $apply "no-evictions.yaml" | list . "no-evictions" | include "sheaf.job.step" }}
        {{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
        {{- $set := print $name "-shard-" $letter }}
        {{- $nodes := include "sheaf.labels" (list $ "shard") | replace ": " "=" | replace "\n" "," }}
        {{- $reserve := printf "sheaf safe-to-stop --cluster=/etc/sheaf --wait-s=86400 --reserve=%s-roll --zone=%s" $name $zone }}
        {{- $stop := printf "kubectl delete pods --wait=false --selector=%s,sheaf/zone=%s,sheaf/revision!=%s" $nodes $letter (get $revisions $letter) }}
        {{- list $ (print "reserve-" $letter) $reserve | include "sheaf.job.step" }}
        {{- list $ (print "stop-" $letter) $stop | include "sheaf.job.step" }}
        {{- include "sheaf.job.await" (list $set "updatedReplicas" $count) | list $ (print "replaced-" $letter) | include "sheaf.job.step" }}
        {{- include "sheaf.job.await" (list $set "readyReplicas" $count) | list $ (print "ready-" $letter) | include "sheaf.job.step" }}
        {{- end }}
        {{- print $apply "evictions.yaml" | list . "evictions" | include "sheaf.job.step" }}
      containers:
        {{- printf "sheaf release --cluster=/etc/sheaf %s-roll" $name | list . "release" | include "sheaf.job.step" }}
