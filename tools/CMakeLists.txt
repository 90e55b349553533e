add_subdirectory(generate)
add_subdirectory(workload)
add_subdirectory(drive)
add_subdirectory(simulate)
