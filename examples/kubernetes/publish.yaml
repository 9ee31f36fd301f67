# Publishes the ConfigMap "rows" as the table "user", to the release "sheaf". Any other command runs the same way.
apiVersion: batch/v1
kind: Job
metadata: {name: publish}
spec:
  template:
    spec:
      restartPolicy: Never
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: sheaf
          image: localhost/sheaf:0.3.0
          args: [publish, --cluster, /etc/sheaf, --key, first, /v1]
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/sheaf}
            - {name: tls, mountPath: /etc/sheaf-tls}
            - {name: rows, mountPath: /v1/user/vectors.npy, subPath: vectors.npy}
      volumes:
        - {name: config, configMap: {name: sheaf-config}}
        - {name: tls, secret: {secretName: sheaf-admin}}
        - {name: rows, configMap: {name: rows}}
