shellcube_library(fragment sc_schema hwy::hwy)
# Kernels are built for the baseline, AVX2 and AVX-512. The steps between add only build time.
target_compile_definitions(sc_fragment PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64")
  # Every x86-64 server since 2009 has it. Without it, counting bits is a library call.
  target_compile_options(sc_fragment PUBLIC -mpopcnt)
endif()
