{{- if not .Values.etcd.existing }}
{{- $role := list . "etcd" }}
{{- $name := print .Release.Name "-etcd" }}
{{- $domain := print $name "." (include "sheaf.domain" .) }}
{{- $members := list }}
{{- range until 3 }}{{ $members = printf "%s-%d=https://%s-%d.%s:2380" $name . $name . $domain | append $members }}{{ end }}
{{- $settings := include "sheaf.etcd.settings" . }}
{{- /* Kubernetes restarts the members from the highest number down, and does not look at the lower ones. */}}
{{- $set := lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- if and (eq (dig "status" "readyReplicas" 0 $set | int) 2) (ne (dig "metadata" "annotations" "sheaf/settings" "" $set) $settings) }}
{{- range lookup "v1" "Pod" .Release.Namespace (print $name "-2") | dig "status" "conditions" list }}
{{- if and (eq .type "Ready") (eq .status "True") }}
{{- fail "this restarts etcd while one of its members is away: wait until all three are ready" }}
{{- end }}
{{- end }}
{{- end }}
{{- include "sheaf.names" (append $role 2379) }}
---
{{ include "sheaf.budget" $role }}
---
apiVersion: apps/v1
kind: StatefulSet
{{ include "sheaf.metadata" $role }}
  annotations: {sheaf/settings: {{ quote $settings }}}
spec:
  replicas: 3
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  minReadySeconds: {{ include "sheaf.namesSettleSeconds" . }}
  selector:
    matchLabels: {{- include "sheaf.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sheaf.labels" $role | nindent 8 }}
      annotations: {{ include "sheaf.etcd.annotations" . }}
    spec:
      {{- include "sheaf.pod" (append $role "") | nindent 6 }}
      {{- include "sheaf.apart" $role | nindent 6 }}
      containers:
        - name: etcd
          {{- include "sheaf.container" (append $role "etcd") | nindent 10 }}
          args:
            - --name=$(POD)
            - --data-dir=/var/lib/etcd/sheaf
            - --pre-vote=true
            - --snapshot-count=1000
            - --max-wals=2
            - --initial-cluster={{ join "," $members }}
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(POD).{{ $domain }}:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --initial-advertise-peer-urls=https://$(POD).{{ $domain }}:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- range list "" "peer-" }}
            - --{{ . }}client-cert-auth
            - --{{ . }}trusted-ca-file=/etc/etcd-tls/ca.crt
            - --{{ . }}cert-file=/etc/etcd-tls/tls.crt
            - --{{ . }}key-file=/etc/etcd-tls/tls.key
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # An operator makes this while a member is replaced. Without it, three empty members start afresh.
            - name: ETCD_INITIAL_CLUSTER_STATE
              valueFrom: {configMapKeyRef: {name: {{ $name }}-joining, key: state, optional: true}}
          ports: [{name: http, containerPort: 2381}]
          livenessProbe: {tcpSocket: {port: 2380}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 2, periodSeconds: 2}
          volumeMounts:
            - {name: data, mountPath: /var/lib/etcd}
            - {name: tls, mountPath: /etc/etcd-tls}
      volumes:
        - {name: tls, secret: {{ include "sheaf.secret" (list . "etcd-member") }}}
  volumeClaimTemplates:
    - {{- include "sheaf.claim" $role | nindent 6 }}
{{- end }}
