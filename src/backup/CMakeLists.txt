shellcube_library(backup sc_load sc_store)
