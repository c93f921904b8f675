apiVersion: v2
name: pennyrail
description: A ledger for a prepaid wallet, in three zones
version: 0.4.0
appVersion: 0.4.0
# From this version on, a pod is labelled with its machine's zone.
kubeVersion: ">= 1.35.0-0"
