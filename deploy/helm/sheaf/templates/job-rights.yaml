{{- $metadata := include "sheaf.metadata" (list . "job") -}}
apiVersion: v1
kind: ServiceAccount
{{ $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
{{ $metadata }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [pods], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [configmaps], verbs: [create]}
  - {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [get, list, watch, patch], resourceNames: [{{ .Release.Name }}-shard]}
  - apiGroups: [""]
    resources: [pods]
    verbs: [delete]
    resourceNames:
      {{- range $letter, $_ := include "sheaf.zones" . | fromJson }}
      {{- range include "sheaf.nodesPerZone" $ | int | until }}
      - {{ $.Release.Name }}-shard-{{ $letter }}-{{ . }}
      {{- end }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
{{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-job}
subjects: [{kind: ServiceAccount, name: {{ .Release.Name }}-job, namespace: {{ quote .Release.Namespace }}}]
