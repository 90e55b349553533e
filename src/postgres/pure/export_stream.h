// What `COPY (query) TO STDOUT (FORMAT shellcube)` sends, and `shellcube export` reads. Each of
// COPY's messages is written by a Packer, and begins with its Message.
//
//   kHeader    comes first.
//   kRows      has their number. Then for each column: if its type HasLabels, the number of new
//              labels and their Texts; and its Values. A label's value is its place in the row
//              group's labels, so text is sent once for each group.
//   kGroupEnd  ends a row group, and follows the last rows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/packing.h"

namespace shellcube::export_stream {

inline constexpr std::uint64_t kFormat = 2;

enum class Message : std::uint8_t { kHeader, kRows, kGroupEnd };

enum class Type : std::uint8_t {
  kBoolean,
  kInteger,
  kBigint,
  kDouble,       // As EncodeDouble gives it.
  kDate,         // Days since 1970.
  kTimestamp,    // Microseconds since 1970.
  kTimestampTz,  // The same, in UTC.
  kDecimal,      // Times 10^scale.
  kWideDecimal,  // A label, as PostgreSQL prints it. It may not fit an undeclared scale.
  kText,         // A label, in UTF-8.
};

constexpr bool HasLabels(Type type) { return type >= Type::kWideDecimal; }

struct Field {
  std::string name;
  Type type = Type::kText;
  std::int32_t precision = 0;
  std::int32_t scale = 0;

  bool operator==(const Field&) const = default;
};

struct Header {
  // Of the cluster, the policies and the query's views. Parts fit together only if it is the same.
  std::uint64_t version = 0;
  std::uint64_t epoch = 0;
  std::uint64_t parts = 1;       // As many as were asked for, or 1 if this stream has every row.
  std::uint64_t total_rows = 0;  // Of all parts, or 0 if that isn't known.
  std::vector<Field> fields;

  bool operator==(const Header&) const = default;
};

inline void Pack(const Header& header, Packer& out) {
  for (const std::uint64_t number : {kFormat, header.version, header.epoch, header.parts,
                                     header.total_rows, header.fields.size()}) {
    out.Number(number);
  }
  for (const Field& field : header.fields) {
    out.Text(field.name);
    out.Number(std::to_underlying(field.type));
    out.Signed(field.precision);
    out.Signed(field.scale);
  }
}

// Gives nothing for another format.
inline std::optional<Header> UnpackHeader(Unpacker& in) {
  in.Require(in.Number() == kFormat);
  Header header{.version = in.Number(),
                .epoch = in.Number(),
                .parts = in.Number(),
                .total_rows = in.Number()};
  for (std::uint64_t left = in.Number(); left > 0 && in.ok(); --left) {
    header.fields.push_back({.name = std::string(in.Text()),
                             .type = static_cast<Type>(in.Number()),
                             .precision = static_cast<std::int32_t>(in.Signed()),
                             .scale = static_cast<std::int32_t>(in.Signed())});
    in.Require(header.fields.back().type <= Type::kText);
  }
  return in.finished() ? std::optional(header) : std::nullopt;
}

}  // namespace shellcube::export_stream
