// A dictionary's image in a string.
#pragma once

#include <span>
#include <string>

#include "schema/dictionary.h"

namespace shellcube::schema {

inline Result<std::string> BuildImage(std::span<const Bytes> files,
                                      const Dictionary& earlier = {}) {
  std::string image;
  SC_TRY(WriteImage(files, earlier, [&](std::size_t bytes) {
    image.resize(bytes);
    return std::span(image);
  }));
  return image;
}

}  // namespace shellcube::schema
