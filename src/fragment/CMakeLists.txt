shellcube_library(fragment sc_schema hwy::hwy)
