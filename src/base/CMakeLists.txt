shellcube_library(base sc_proto Threads::Threads PkgConfig::xxhash spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::strings)
target_link_libraries(base_test sc_allocator)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS SHELLCUBE_VERSION="${SHELLCUBE_VERSION}")
