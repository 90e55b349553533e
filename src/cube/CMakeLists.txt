shellcube_library(cube sc_query)
