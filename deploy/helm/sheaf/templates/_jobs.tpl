{{/* A job is a row of containers, each of which runs one command, and only if those before it succeeded. */}}

{{- define "sheaf.job.pod" -}}
metadata:
  labels: {{- include "sheaf.labels" (list . "job") | nindent 4 }}
  annotations: {{ toJson .Values.job.podAnnotations }}
spec:
  {{- include "sheaf.pod" (list . "job" "") | nindent 2 }}
  serviceAccountName: {{ .Release.Name }}-job
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
  volumes: {{- include "sheaf.volumes" (list . "admin") | nindent 4 }}
{{- end }}

{{/* Takes the root, the step's name, and its command, as a list of words or a text that spaces part. */}}
{{- define "sheaf.job.step" -}}
{{- $words := last . }}
{{- if kindIs "string" $words }}{{ $words = splitList " " $words }}{{ end }}
        - name: {{ index . 1 }}
          {{- include "sheaf.container" (list (first .) "job" (first $words)) | nindent 10 }}
          args: {{ rest $words | toJson }}
          volumeMounts: {{- include "sheaf.mounts" . | nindent 12 }}
{{- end }}

{{/* The command that waits for a count in a StatefulSet's status. Takes the set's name, the field and the count. */}}
{{- define "sheaf.job.await" -}}
kubectl wait statefulset/{{ first . }} --for=jsonpath={.status.{{ index . 1 }}}={{ last . }} --timeout=24h
{{- end }}
