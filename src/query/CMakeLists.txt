shellcube_library(query sc_fragment)
