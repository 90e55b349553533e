// The layout of a dictionary's image: a Header, an Entry for each column, and the arrays that the
// entries point to, each aligned to 8 bytes. That is the body of a SealedImage.
#pragma once

#include <cstdint>

namespace shellcube::schema::image {

struct Header {
  std::uint64_t magic = 0x3230474d49444353;  // "SCDIMG02"
  std::uint64_t columns = 0;
};

struct Section {
  std::uint64_t offset = 0;
  std::uint64_t count = 0;

  bool operator==(const Section&) const = default;
};

struct Entry {
  std::uint64_t id = 0;
  Section text, offsets, order, ranks, slots;
  Section values;  // Empty in a text column unless some of its labels are gone.

  bool operator==(const Entry&) const = default;
};

}  // namespace shellcube::schema::image
