# Everything here comes from environment.yml.
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(CURL REQUIRED)
foreach(package absl protobuf hwy spdlog tomlplusplus CLI11 nlohmann_json indicators mimalloc
                prometheus-cpp Arrow ArrowCompute Parquet utf8proc GTest)
  find_package(${package} CONFIG REQUIRED QUIET)
endforeach()
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd_c REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
find_library(RAPIDCHECK rapidcheck REQUIRED)
