{{- $role := list . "mirror" }}
{{- range $model := (.Values.mirror).models }}
{{- $source := $.Values.mirror.source }}
{{- if not (and $source.controllers $source.seeds) }}{{ fail "a mirror needs mirror.source.controllers and mirror.source.seeds" }}{{ end }}
{{- $file := printf "controllers = %s\nseeds = %s\n" (toJson $source.controllers) (toJson $source.seeds) }}
{{- range $key, $name := dict "ca" "ca.crt" "cert" "tls.crt" "key" "tls.key" }}
{{- $file = printf "%stls_%s = \"/etc/sheaf-source-tls/%s\"\n" $file $key $name }}
{{- end }}
{{- with $source.clusterName }}{{ $file = printf "%scluster = %s\n" $file (toJson .) }}{{ end }}
{{- /* A model's name need not fit in an object's. */}}
{{- $suffix := sha256sum $model | trunc 8 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-mirror-{{ $suffix }}
  labels: {{- include "sheaf.labels" $role | nindent 4 }}
spec:
  replicas: {{ $.Values.mirror.replicas }}
  selector:
    matchLabels:
      {{- include "sheaf.labels" $role | nindent 6 }}
      sheaf/mirror: {{ quote $suffix }}
  template:
    metadata:
      labels:
        {{- include "sheaf.labels" $role | nindent 8 }}
        sheaf/mirror: {{ quote $suffix }}
      annotations: {{ merge (dict "sheaf/config" $file) $.Values.mirror.podAnnotations | toJson }}
    spec:
      {{- include "sheaf.pod" (append $role "") | nindent 6 }}
      containers:
        - name: mirror
          {{- include "sheaf.container" (append $role "sheaf") | nindent 10 }}
          args:
            - mirror
            - --cluster=/etc/sheaf-server/server.toml
            - --to=/etc/sheaf
            - {{ print "--model=" $model | quote }}
            - --follow
            - --http=0.0.0.0:7080
          ports: [{name: http, containerPort: 7080}]
          livenessProbe: {httpGet: {path: /live, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          volumeMounts:
            {{- include "sheaf.mounts" $role | nindent 12 }}
            - {name: server, mountPath: /etc/sheaf-server}
            - {name: source-tls, mountPath: /etc/sheaf-source-tls}
            - {name: spill, mountPath: /tmp}
      volumes:
        {{- /* Copying an erasure needs the admin right. */}}
        {{- include "sheaf.server.volumes" (list $ "admin") | nindent 8 }}
        - {name: source-tls, secret: {{ include "sheaf.secret" (list $ "source") }}}
        - {name: spill, emptyDir: {}}
{{- end }}
