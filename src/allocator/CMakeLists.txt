# A sanitizer brings its own allocator.
add_library(sc_allocator INTERFACE)
if(NOT SHELLCUBE_SANITIZER)
  add_library(sc_new_delete OBJECT new_delete.cc)
  target_link_libraries(sc_new_delete mimalloc sc_base)
  target_link_libraries(sc_allocator INTERFACE mimalloc sc_base $<TARGET_OBJECTS:sc_new_delete>)
endif()
