# The Go that lints and tests the module. Debian 12's is too old for it.
name: sheaf-go
channels:
  - conda-forge
dependencies:
  - go=1.26.3
