{{- if gt (len .Release.Name) 40 }}{{ fail "the release's name has at most 40 characters" }}{{ end -}}
apiVersion: v1
kind: ConfigMap
{{ include "sheaf.metadata" (list . "config") }}
data:
  {{- /* Pods of chart 0.1.0 read their roles' files here, until an upgrade has replaced them. */}}
  {{- range list "client" "shard" "router" "controller" }}
  {{ . }}.toml: | {{- include (printf "sheaf.%s.toml" .) $ | nindent 4 }}
  {{- end }}
  no-evictions.yaml: | {{- include "sheaf.shard.budget" (list . 0) | nindent 4 }}
  evictions.yaml: | {{- include "sheaf.shard.budget" (list . 1) | nindent 4 }}
