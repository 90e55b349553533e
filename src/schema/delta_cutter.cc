#include "schema/delta_cutter.h"

#include <google/protobuf/io/coded_stream.h>

#include <utility>

#include "schema/labels.h"

namespace shellcube::schema {

using google::protobuf::io::CodedOutputStream;

Result<pb::ColumnDelta*> DeltaCutter::MakeRoom(std::uint32_t column, std::size_t bytes) {
  if (bytes_ + bytes > FullDeltaBytes(dictionary_bytes_)) SC_TRY(Flush());
  bytes_ += bytes;
  if (delta_.columns().empty() || delta_.columns().rbegin()->id() != column) {
    delta_.add_columns()->set_id(column);
  }
  return &*delta_.mutable_columns()->rbegin();
}

Status DeltaCutter::AddLabel(std::uint32_t column, std::uint64_t number, std::string_view label) {
  pb::ColumnDelta& into =
      *SC_TRY(MakeRoom(column, label.size() + CodedOutputStream::VarintSize64(label.size())));
  if (!into.has_labels()) into.set_first(number);
  schema::AddLabel(*into.mutable_labels(), label);
  return {};
}

Status DeltaCutter::AddValue(std::uint32_t column, std::int64_t value) {
  const auto magnitude = static_cast<std::uint64_t>(value < 0 ? ~value : value);
  SC_TRY(MakeRoom(column, CodedOutputStream::VarintSize64(2 * magnitude)))->add_values(value);
  return {};
}

Status DeltaCutter::Add(const pb::DictionaryDelta& delta) {
  for (const pb::ColumnDelta& column : delta.columns()) {
    std::uint64_t number = column.first();
    for (const std::string_view label : SplitLabels(column.labels())) {
      SC_TRY(AddLabel(column.id(), number++, label));
    }
    for (const std::int64_t value : column.values()) SC_TRY(AddValue(column.id(), value));
  }
  return {};
}

Status DeltaCutter::Flush() {
  dictionary_bytes_ += std::exchange(bytes_, 0);
  return delta_.columns().empty() ? Status() : sink_(std::exchange(delta_, {}));
}

}  // namespace shellcube::schema
