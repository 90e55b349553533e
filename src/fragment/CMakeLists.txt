shellcube_library(fragment sc_schema hwy::hwy hwy::hwy_contrib)
# Kernels are built for the baseline, AVX2 and AVX-512. The steps between add only build time.
target_compile_definitions(sc_fragment PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
configure_file(${PROJECT_SOURCE_DIR}/tests/stored/scrun001.run
               ${CMAKE_BINARY_DIR}/tests/scrun001.run COPYONLY)
