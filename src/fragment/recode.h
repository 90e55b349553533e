// Cuts encoded facts into other chunks. It decodes one column at a time, so it needs a fifth of the
// memory that decoding them first would.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "fragment/facts.h"

namespace shellcube::fragment {

// DecodeFacts(parts), without the dimensions and measures. Requires: there is a part.
Result<Facts> DecodeEntities(std::span<const std::string_view> parts);

// Gives `sink` each of EncodeEach(DecodeFacts(parts), row_lists) in turn, with its index.
// Requires: there is a part, and no row is listed twice.
Status RecodeEach(std::span<const std::string_view> parts,
                  std::span<const std::vector<std::uint32_t>> row_lists,
                  const std::function<Status(std::size_t, std::string_view)>& sink);

}  // namespace shellcube::fragment
