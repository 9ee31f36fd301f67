{{/* The configuration files. A role restarts when its own changes, so the nodes' does not depend on their number. */}}

{{- define "sheaf.domain" }}{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}{{ end }}

{{/* Takes the root, a role, its pods' suffixes and a port. */}}
{{- define "sheaf.addresses" -}}
{{- $service := print (first .).Release.Name "-" (index . 1) }}
{{- $all := list }}
{{- range index . 2 }}
{{- $all = printf "%s-%v.%s.%s:%d" $service . $service (include "sheaf.domain" (first $)) (last $) | append $all }}
{{- end }}
{{- toJson $all }}
{{- end }}

{{- define "sheaf.client.toml" -}}
controllers = {{ include "sheaf.addresses" (list . "controller" (until 3) 7100) }}
{{- /* The last has every node's address, so that one which has moved is found with no controller. */}}
seeds = {{ printf "%s-shard.%s:7100" .Release.Name (include "sheaf.domain" .) | append (include "sheaf.addresses" (list . "shard" (list "a-0" "b-0" "c-0") 7100) | fromJsonArray) | toJson }}
tls_ca = "/etc/sheaf-tls/ca.crt"
tls_cert = "/etc/sheaf-tls/tls.crt"
tls_key = "/etc/sheaf-tls/tls.key"
{{- with .Values.tls.clusterName }}
cluster = {{ toJson . }}
{{- end }}
{{- end }}

{{- define "sheaf.server.toml" -}}
{{ include "sheaf.client.toml" (first .) }}
listen = "0.0.0.0:7100"
http_listen = "0.0.0.0:7080"
{{- range $key, $value := (get (first .).Values (last .)).config }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}

{{- define "sheaf.shard.toml" -}}
{{ include "sheaf.server.toml" (list . "shard") }}
data_dir = "/var/lib/sheaf/shard"
{{- end }}

{{- define "sheaf.router.toml" -}}
{{ include "sheaf.server.toml" (list . "router") }}
grpc_listen = "0.0.0.0:7443"
{{- end }}

{{- define "sheaf.controller.toml" -}}
{{ include "sheaf.server.toml" (list . "controller") }}
shards = {{ .Values.shards }}
etcd = {{ with .Values.etcd.existing }}{{ toJson . }}{{ else }}{{ include "sheaf.addresses" (list . "etcd" (until 3) 2379) }}{{ end }}
etcd_ca = "/etc/etcd-tls/ca.crt"
etcd_cert = "/etc/etcd-tls/tls.crt"
etcd_key = "/etc/etcd-tls/tls.key"
{{- end }}

{{/* A pod carries its own file, so that one which restarts in the middle of an upgrade does not read the next. */}}
{{- define "sheaf.annotations" -}}
{{- $file := include (printf "sheaf.%s.toml" (last .)) (first .) }}
{{- merge (dict "sheaf/config" $file) (get (first .).Values (last .)).podAnnotations | toJson }}
{{- end }}
