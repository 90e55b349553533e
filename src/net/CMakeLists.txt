shellcube_library(net sc_base OpenSSL::SSL)
