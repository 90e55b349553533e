// The layout of a dictionary's image: a Header, an Entry for each column, and the arrays that the
// entries point to, each aligned to 8 bytes.
#pragma once

#include <cstdint>

namespace shellcube::schema::image {

struct Header {
  std::uint64_t magic = 0x3130474d49444353;  // "SCDIMG01"
  std::uint64_t columns = 0;
};

struct Section {
  std::uint64_t offset = 0;
  std::uint64_t count = 0;
};

struct Entry {
  std::uint64_t id = 0;
  Section text, offsets, order, ranks, slots, values;
};

}  // namespace shellcube::schema::image
