name: shellcube
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Building
  - gxx_linux-64=14.4
  - cmake=4.4
  - ninja=1.13
  - mold=2.40
  - ccache=4.14
  - pkg-config=0.29
  - patchelf=0.19
  - nodejs=26.10
  # Libraries
  - asio=1.36
  - cli11=2.7
  - cpp-httplib=0.43
  - indicators=2.3
  - libabseil=20260526
  - libarrow=25.0
  - libarrow-compute=25.0
  - libcurl=8.23
  - libhwy=1.4
  - libiconv=1.18
  - libparquet=25.0
  - libprotobuf=7.35
  - libutf8proc=2.11
  - mimalloc=3.2
  - nlohmann_json=3.12
  - openldap=2.6
  - openssl=3.6
  - prometheus-cpp=1.3
  - spdlog=1.17
  - tomlplusplus=3.3
  - xxhash=0.8
  - zstd=1.5
  # Programs that a cluster runs
  - etcd=3.4
  - postgresql=18.6
  # Tests, linters and benchmarks
  - clang-22=22.1  # For the headers that clang-tidy needs.
  - clang-tools=22.1
  - gtest=1.17
  - hypothesis=6.170
  - mypy=2.3
  - pandas=3.0
  - psycopg=3.3
  - pyarrow=25.0
  - pytest=9.1
  - pytest-xdist=3.8
  - python=3.11
  - python-duckdb=1.5
  - rapidcheck=2023.4
  - ruff=0.16
  - seaweedfs=4.18
  - selenium=4.51
  - sqlalchemy=2.1
