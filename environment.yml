# Python tooling, the tests' third-party clients and the benchmark's Valkey. Everything else comes
# from Debian. `make env` creates this environment.
name: sheaf
channels:
  - conda-forge
dependencies:
  - python=3.11.17  # as in Debian 12, so that the wheel fits its Python
  - pip=26.2.1
  - numpy=2.4.6
  - nanobind=2.12.0
  - scikit-build-core=1.1.1
  - pyarrow-core=24.0.0
  - libparquet=24.0.0
  - safetensors=0.8.0
  - ml_dtypes=0.5.4
  - pytorch-cpu=2.10.0
  - pytest=9.1.1
  - pytest-xdist=3.8.0
  - ruff=0.16.9
  - mypy=1.20.0
  - grpcio=1.78.1
  - protobuf=6.33.5
  - grpcurl=1.9.3
  - matplotlib-base=3.11.2
  - valkey-server=9.1.0
