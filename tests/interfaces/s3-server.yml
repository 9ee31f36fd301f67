# The server that test_s3.py starts. scripts/python-env.sh installs it.
name: sheaf-s3
channels:
  - conda-forge
dependencies:
  - seaweedfs=4.18
