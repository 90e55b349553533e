find_package(httplib CONFIG REQUIRED QUIET)
shellcube_library(explorer sc_base PkgConfig::libpq nlohmann_json::nlohmann_json CLI11::CLI11
                  absl::synchronization OpenSSL::Crypto)
target_link_libraries(sc_explorer PRIVATE httplib::httplib)
# Its default of 5 would drop connections when many analysts arrive together.
target_compile_definitions(sc_explorer PRIVATE CPPHTTPLIB_LISTEN_BACKLOG=1024)
shellcube_program(shellcube-explorer sc_explorer)
