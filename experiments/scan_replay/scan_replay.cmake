add_executable(scan_replay ${CMAKE_CURRENT_LIST_DIR}/scan_replay.cc)
target_link_libraries(scan_replay sc_allocator sc_query CLI11::CLI11)

find_package(roaring CONFIG)
if(roaring_FOUND)
  add_executable(row_sets ${CMAKE_CURRENT_LIST_DIR}/row_sets.cc)
  target_link_libraries(row_sets sc_allocator sc_query roaring::roaring)
endif()
