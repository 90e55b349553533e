#include "cluster/catalog/mentions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <string>
#include <vector>

namespace shellcube::cluster {
namespace {

// Not the hyphen, the point or the underscore, so that P-7 is not found in P-7-B, nor 7 in 7.5.
constexpr std::string_view kSeparators = " \t\r\n{}[]()<>,;:=\"'";
// An id may have separators of its own. These keep the work linear in the text.
constexpr std::size_t kMostPieces = 8;
constexpr int kMostQuotings = 3;
constexpr std::size_t kUuidBytes = 16;

// Undoes one level of the escapes of arrays, JSON, XML and tsvector.
std::string Unquoted(std::string_view text) {
  const std::string plain = absl::StrReplaceAll(text, {{"\\\\", "\\"},
                                                       {"\\\"", "\""},
                                                       {"\\/", "/"},
                                                       {"''", "'"},
                                                       {"&amp;", "&"},
                                                       {"&lt;", "<"},
                                                       {"&gt;", ">"},
                                                       {"&quot;", "\""},
                                                       {"&apos;", "'"}});
  std::string decoded;
  // Of C's escapes, JSON has those for characters such as \u00e9.
  return plain.contains("\\u") && absl::CUnescape(plain, &decoded) ? decoded : plain;
}

bool IsUuid(std::string_view text) {
  return text.size() == (2 * kUuidBytes) + 4 && std::ranges::count(text, '-') == 4;
}

// Whether a piece of the text is a field of a time, such as 07 in 12:07:00.
bool IsInClock(std::string_view text, std::string_view piece) {
  const auto joins_fields = [&](std::size_t colon) {
    return colon >= 2 && colon + 2 < text.size() && text[colon] == ':' &&
           std::ranges::all_of(text.substr(colon - 2, 2), absl::ascii_isdigit) &&
           std::ranges::all_of(text.substr(colon + 1, 2), absl::ascii_isdigit);
  };
  const auto start = static_cast<std::size_t>(piece.data() - text.data());
  return (start > 0 && joins_fields(start - 1)) || joins_fields(start + piece.size());
}

bool AnyStretch(std::string_view text, MentionTest test) {
  const std::vector<std::string_view> pieces = absl::StrSplit(text, absl::ByAnyChar(kSeparators));
  for (std::size_t first = 0; first < pieces.size(); ++first) {
    if (IsUuid(pieces[first]) && test("uuid", pieces[first])) return true;
    for (const std::string_view last :
         pieces | std::views::drop(first) | std::views::take(kMostPieces)) {
      const std::string_view stretch(pieces[first].data(), last.data() + last.size());
      if (last.data() == stretch.data() && IsInClock(text, stretch)) continue;
      if (!stretch.empty() && test("text", stretch)) return true;
    }
  }
  return false;
}

// They may spell an id, or be a uuid or an integer in PostgreSQL's binary form.
bool AnyInBytes(std::string_view printed, MentionTest test) {
  std::string bytes;
  if (!(absl::ConsumePrefix(&printed, "\\x") ? absl::HexStringToBytes(printed, &bytes)
                                             : absl::CUnescape(printed, &bytes))) {
    return false;
  }
  if (AnyStretch(bytes, test)) return true;
  if (bytes.size() == kUuidBytes) return test("uuid", PrintedUuid(absl::BytesToHexString(bytes)));
  if ((bytes.size() != 2 && bytes.size() != 4 && bytes.size() != 8) ||
      std::ranges::all_of(bytes, absl::ascii_isdigit)) {
    return false;
  }
  std::uint64_t number = (bytes.front() & 0x80) != 0 ? ~std::uint64_t{0} : 0;
  for (const char byte : bytes) number = number << 8 | static_cast<std::uint8_t>(byte);
  return test("bigint", std::to_string(static_cast<std::int64_t>(number)));
}

}  // namespace

std::string PrintedUuid(std::string digits) {
  for (const int at : {20, 16, 12, 8}) digits.insert(at, "-");
  return digits;
}

bool AnyMention(std::string_view type, std::string_view text, MentionTest test) {
  const bool is_array = type.contains("[]");
  const std::string_view element = type.substr(0, type.find_first_of("(["));
  // An array's bounds are no ids.
  if (is_array) text.remove_prefix(std::min(text.find('{'), text.size()));
  if (element == "bytea" && !is_array) return AnyInBytes(text, test);

  const auto test_stretch = [&](std::string_view kind, std::string_view stretch) {
    if (element == "bytea") return stretch.starts_with("\\x") && AnyInBytes(stretch, test);
    if (element == "tsvector") {
      // Its words are in quotes, unlike their positions, and have usually been put in lower case.
      return absl::ConsumePrefix(&stretch, "'") && absl::ConsumeSuffix(&stretch, "'") &&
             (test(kind, stretch) || test(kind, absl::AsciiStrToUpper(stretch)));
    }
    const bool is_number = element == "real" || element == "double precision" ||
                           element == "numeric" || element == "smallint" || element == "integer" ||
                           element == "bigint";
    return is_number ? test(element, stretch) : test(kind, stretch) || test("numeric", stretch);
  };
  std::string plain(text);
  for (int level = 0; !AnyStretch(plain, test_stretch); ++level) {
    std::string next = Unquoted(plain);
    if (next == plain || level == kMostQuotings) return false;
    plain = std::move(next);
  }
  return true;
}

}  // namespace shellcube::cluster
