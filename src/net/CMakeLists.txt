shellcube_library(net sc_base OpenSSL::SSL absl::flat_hash_map absl::flat_hash_set)
