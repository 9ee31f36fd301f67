# The Python whose headers the wheel's second module is built with, and which tests that module.
name: sheaf-later-python
channels:
  - conda-forge
dependencies:
  - python=3.15.1
  - numpy=2.5.4
  - pip=26.2.1
