// Finds where CSV rows end without parsing them, since one thread must do so for a whole file.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace shellcube::load {

// The offset just past the last line break that is outside quotes, or 0. Nothing if a quote stands
// inside an unquoted value: then only a lexer can tell. Requires: a row starts at `text`'s start.
std::optional<std::size_t> EndOfWholeRows(std::string_view text, char delimiter);

}  // namespace shellcube::load
