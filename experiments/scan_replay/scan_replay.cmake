add_executable(scan_replay ${CMAKE_CURRENT_LIST_DIR}/scan_replay.cc)
target_link_libraries(scan_replay sc_allocator sc_query CLI11::CLI11)
