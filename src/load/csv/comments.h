// Lines of a CSV file that begin with #, which may be comments or facts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "load/csv/csv_cut.h"
#include "load/source.h"

namespace shellcube::load {

// What becomes of such a line below the header.
enum class Comments : std::uint8_t {
  kNone,       // It is a row.
  kDoubted,    // It refuses the file.
  kSkipProse,  // It is skipped if it is a sentence that is too short for a row, and else doubted.
  kSkipAll,
};

inline constexpr Problem kCommentOrFact{
    .what = "could begin a comment or a fact",
    .remedy =
        "Pass --comments to skip the lines that begin with #, or --no-comments to load them."};

// Whether a line with this first field could be a comment. #N/A, #REF! and the values of --null and
// --label are values.
bool MayBeginComment(std::string_view field, const ReadOptions& options);

struct CommentRules {
  Comments comments = Comments::kNone;
  CsvSyntax syntax;
  std::size_t width = 0;
  bool leaves_empty_lines = true;  // So that lines keep their numbers.

  // From the user's word, or else from the file's first rows.
  void Settle(std::string_view rows, const ReadOptions& options);

  [[nodiscard]] bool skips() const { return comments >= Comments::kSkipProse; }

  // Takes out the lines that are skipped, in place, and returns the size of what is left.
  // Requires: a row starts at the start of `text`.
  std::size_t Remove(std::span<char> text, const ReadOptions& options) const;
};

}  // namespace shellcube::load
