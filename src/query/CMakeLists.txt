shellcube_library(query sc_fragment hwy::hwy_contrib OpenSSL::Crypto)
