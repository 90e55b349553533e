shellcube_library(query sc_fragment hwy::hwy_contrib OpenSSL::Crypto)
# Its sums of two doubles need each product rounded where it is written.
set_source_files_properties(decimal/kernels.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
