{{- $role := list . "controller" }}
{{- include "sheaf.names" (append $role 7100) }}
---
{{ include "sheaf.budget" $role }}
---
apiVersion: apps/v1
kind: StatefulSet
{{ include "sheaf.metadata" $role }}
spec:
  replicas: 3
  serviceName: {{ .Release.Name }}-controller
  podManagementPolicy: Parallel
  minReadySeconds: {{ include "sheaf.namesSettleSeconds" . }}
  selector:
    matchLabels: {{- include "sheaf.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sheaf.labels" $role | nindent 8 }}
      annotations: {{ include "sheaf.annotations" $role }}
    spec:
      {{- include "sheaf.pod" (append $role "") | nindent 6 }}
      {{- include "sheaf.apart" $role | nindent 6 }}
      containers:
        - {{- include "sheaf.server" (append $role "") | nindent 10 }}
      volumes:
        {{- include "sheaf.server.volumes" $role | nindent 8 }}
        - {name: etcd-tls, secret: {{ include "sheaf.secret" (list . "etcd-controller") }}}
