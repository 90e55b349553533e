find_library(ICONV_LIBRARY iconv REQUIRED)
shellcube_library(load sc_cluster Arrow::arrow_shared ArrowCompute::arrow_compute_shared Parquet::parquet_shared
                  absl::time utf8proc::utf8proc nlohmann_json::nlohmann_json ${ICONV_LIBRARY})
