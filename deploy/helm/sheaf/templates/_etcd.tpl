{{/* etcd reads its authorities only as it starts. */}}
{{- define "sheaf.etcd.annotations" -}}
{{- $secret := include "sheaf.secretName" (list . "etcd-member") | lookup "v1" "Secret" .Release.Namespace }}
{{- merge (dict "sheaf/authorities" (dig "data" "ca.crt" "" $secret | sha256sum)) .Values.etcd.podAnnotations | toJson }}
{{- end }}

{{/* A checksum of all whose change restarts the members. */}}
{{- define "sheaf.etcd.settings" -}}
{{- $images := .Values.images }}
{{- $values := pick .Values "etcd" "zones" "zoneLabel" "oneMachine" "clusterDomain" "tls" "podSecurityContext" }}
{{- list (include "sheaf.etcd.annotations" .) .Chart.Version $images.etcd $images.pullPolicy $images.pullSecrets $values | toJson | sha256sum }}
{{- end }}

{{/*
The refusal of etcd.yaml, as a command for a rollback's guard. kubectl runs this template on the live objects, and
fails with the name of one that is not defined.
*/}}
{{- define "sheaf.etcd.guard" -}}
{{- $template := `{{$restarts := false}}{{$ready := ""}}
{{- range $each := .items}}
  {{- if eq .kind "StatefulSet"}}{{$restarts = ne (print (index .metadata.annotations "sheaf/settings")) "SETTINGS"}}{{end}}
  {{- range .status.conditions}}
    {{- if and (eq .type "Ready") (eq .status "True")}}
      {{- $ready = print $ready (index $each.metadata.labels "apps.kubernetes.io/pod-index")}}
    {{- end}}
  {{- end}}
{{- end}}
{{- if and $restarts (eq $ready "02" "12")}}{{template "this restarts etcd while one of its members is away"}}{{end}}` }}
{{- $members := include "sheaf.labels" (list . "etcd") | replace ": " "=" | replace "\n" "," }}
{{- $template = replace "SETTINGS" (include "sheaf.etcd.settings" .) $template }}
{{- list "kubectl" "get" "statefulsets,pods" (print "--selector=" $members) (print "--output=go-template=" $template) | toJson }}
{{- end }}
