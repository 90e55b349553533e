shellcube_library(base sc_proto Threads::Threads PkgConfig::xxhash spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::strings)
target_link_libraries(base_test sc_allocator)
