// Cuts facts into the chunks that are staged, and joins those again. A chunk that was made with a
// batch's common paths can be read only with the same.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "fragment/common_paths.h"
#include "fragment/facts.h"

namespace shellcube::fragment {

// Encode(Take(facts, rows)) for each list of rows, without the copies.
// Requires: no row is listed twice.
std::vector<std::string> EncodeEach(const Facts& facts,
                                    std::span<const std::vector<std::uint32_t>> row_lists,
                                    const CommonPaths* common);

// As DecodeFacts. Each part may have been made with `common` or without.
Result<Facts> DecodeChunks(std::span<const std::string_view> parts, const CommonPaths* common,
                           std::size_t threads = 1);

// DecodeFacts(parts), without the dimensions and measures. Requires: there is a part.
Result<Facts> DecodeEntities(std::span<const std::string_view> parts);

// Gives `sink` each of EncodeEach(DecodeFacts(parts), row_lists, common) in turn, with its index.
// It decodes one column at a time, so it needs a fifth of the memory that decoding them first
// would. Requires: there is a part, and no row is listed twice.
Status RecodeEach(std::span<const std::string_view> parts,
                  std::span<const std::vector<std::uint32_t>> row_lists, const CommonPaths* common,
                  const std::function<Status(std::size_t, std::string_view)>& sink);

}  // namespace shellcube::fragment
