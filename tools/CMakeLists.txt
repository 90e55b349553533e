add_subdirectory(generate)
add_subdirectory(workload)
add_subdirectory(drive)
# It replaces the same functions of the C library as the sanitizers do.
if(NOT SHELLCUBE_SANITIZER)
  add_subdirectory(simulate)
endif()
