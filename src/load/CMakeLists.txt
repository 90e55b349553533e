find_library(ICONV_LIBRARY iconv REQUIRED)
# The AWS SDK that Arrow is built on.
find_library(AWS_S3_LIBRARY aws-cpp-sdk-s3 REQUIRED)
find_library(AWS_CORE_LIBRARY aws-cpp-sdk-core REQUIRED)
shellcube_library(load sc_cluster Arrow::arrow_shared ArrowCompute::arrow_compute_shared Parquet::parquet_shared
                  absl::time utf8proc::utf8proc nlohmann_json::nlohmann_json ${ICONV_LIBRARY}
                  ${AWS_S3_LIBRARY} ${AWS_CORE_LIBRARY})
