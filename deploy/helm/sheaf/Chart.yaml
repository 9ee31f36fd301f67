apiVersion: v2
name: sheaf
description: A versioned, sharded embedding lookup service
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.30.0-0"
