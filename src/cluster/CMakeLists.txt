shellcube_library(cluster sc_net sc_cube CURL::libcurl nlohmann_json::nlohmann_json)
