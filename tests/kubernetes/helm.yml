# What lints and renders the chart.
name: sheaf-helm
channels:
  - conda-forge
dependencies:
  - kubernetes-helm=4.2.0
