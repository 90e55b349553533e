shellcube_library(cluster sc_net sc_cube CURL::libcurl nlohmann_json::nlohmann_json prometheus-cpp::core CLI11::CLI11
                  absl::failure_signal_handler absl::symbolize PkgConfig::zstd_c)
cmake_path(GET OPENSSL_INCLUDE_DIR PARENT_PATH environment)
set_source_files_properties(runtime/process.cc PROPERTIES
                            COMPILE_DEFINITIONS SHELLCUBE_BUILD_ENVIRONMENT="${environment}")
if(TARGET cluster_test)
  find_package(httplib CONFIG REQUIRED QUIET)
  target_link_libraries(cluster_test httplib::httplib)
endif()
