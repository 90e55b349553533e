#include <algorithm>
#include <cstring>
#include <format>
#include <map>

#include "schema/dictionary.h"
#include "schema/labels.h"

namespace shellcube::schema {
namespace {

// A delta file is this, then the Checksum of the rest, then a pb::DictionaryDelta.
constexpr std::string_view kMagic = "SCDICT01";
constexpr std::size_t kHeaderBytes = kMagic.size() + sizeof(std::uint64_t);

std::unexpected<Error> Damaged(std::string_view what) {
  return Fail(code::kCorrupt, std::format("a dictionary file {}", what));
}

Status Append(pb::ColumnDelta& column, const pb::ColumnDelta& next) {
  const std::uint64_t expected = column.first() + column.labels().lengths_size();
  if (next.labels().lengths_size() > 0 && next.first() != expected) {
    return Damaged(
        std::format("continues column {} at label {}, not {}", next.id(), next.first(), expected));
  }
  column.mutable_labels()->mutable_text()->append(next.labels().text());
  column.mutable_labels()->mutable_lengths()->MergeFrom(next.labels().lengths());
  column.mutable_values()->MergeFrom(next.values());
  return {};
}

}  // namespace

std::string EncodeDelta(const pb::DictionaryDelta& delta) {
  std::string file(kMagic);
  file.resize(kHeaderBytes);
  SC_CHECK(delta.AppendToString(&file));
  const std::uint64_t checksum = Checksum(std::string_view(file).substr(kHeaderBytes));
  std::memcpy(file.data() + kMagic.size(), &checksum, sizeof checksum);
  return file;
}

Result<pb::DictionaryDelta> DecodeDelta(std::string_view file) {
  if (file.size() < kHeaderBytes || !file.starts_with(kMagic)) {
    return Damaged("has an unknown format or version");
  }
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, file.data() + kMagic.size(), sizeof checksum);
  file.remove_prefix(kHeaderBytes);
  if (checksum != Checksum(file)) return Damaged("fails its checksum");

  pb::DictionaryDelta delta;
  if (!delta.ParseFromString(file)) return Damaged("doesn't parse");
  for (const pb::ColumnDelta& column : delta.columns()) {
    if (column.id() > kMaxColumnId || !IsWellFormed(column.labels())) {
      return Damaged(std::format("has an invalid column {}", column.id()));
    }
  }
  return delta;
}

Result<pb::DictionaryDelta> JoinDeltas(std::span<const Bytes> files) {
  std::map<std::uint32_t, pb::ColumnDelta> columns;
  for (const Bytes& file : files) {
    pb::DictionaryDelta delta = SC_TRY(DecodeDelta(file.view));
    for (pb::ColumnDelta& next : *delta.mutable_columns()) {
      const auto [at, is_new] = columns.try_emplace(next.id(), std::move(next));
      if (!is_new) SC_TRY(Append(at->second, next));  // NOLINT(bugprone-use-after-move)
    }
  }
  pb::DictionaryDelta joined;
  for (auto& [id, column] : columns) *joined.add_columns() = std::move(column);
  return joined;
}

}  // namespace shellcube::schema
