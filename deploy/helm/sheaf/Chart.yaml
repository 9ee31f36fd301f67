apiVersion: v2
name: sheaf
description: A versioned, sharded embedding lookup service
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.30.0-0"
