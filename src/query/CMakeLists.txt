shellcube_library(query sc_fragment)
# Nothing reads floating-point flags or errno, and keeping them would stop these loops being vectorised.
set_source_files_properties(operators.cc PROPERTIES COMPILE_OPTIONS "-fno-trapping-math;-fno-math-errno;-ffp-contract=off")
