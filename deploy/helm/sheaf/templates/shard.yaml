{{- $role := list . "shard" }}
{{- include "sheaf.shard.check" . }}
{{- include "sheaf.names" (append $role 7100) }}
---
{{- /* If the job in roll.yaml will run, only its end allows evictions again. */}}
{{ include "sheaf.shard.budget" (list . (include "sheaf.shard.isOutdated" . | empty | ternary 1 0)) }}
{{- range $letter, $zone := include "sheaf.zones" . | fromJson }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-shard-{{ $letter }}
  labels: {{- include "sheaf.labels" $role | nindent 4 }}
spec:
  replicas: {{ include "sheaf.nodesPerZone" $ }}
  serviceName: {{ $.Release.Name }}-shard
  # After a full stop, no node is ready until most witnesses run.
  podManagementPolicy: Parallel
  # Kubernetes would roll the three zones at once. The job in roll.yaml takes them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "sheaf.labels" $role | nindent 6 }}
      sheaf/zone: {{ $letter }}
  template:
    metadata:
      labels:
        {{- include "sheaf.labels" $role | nindent 8 }}
        sheaf/zone: {{ $letter }}
        sheaf/revision: {{ include "sheaf.shard.revision" (list $ $letter $zone) }}
      annotations: {{ include "sheaf.annotations" $role }}
    spec: {{- include "sheaf.shard.pod" (list $ $letter $zone) | nindent 6 }}
  volumeClaimTemplates:
    - {{- include "sheaf.claim" $role | nindent 6 }}
{{- end }}
