shellcube_library(store sc_cube)
