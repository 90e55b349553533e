#include "query/cuboid/answer.h"

#include <utility>

#include "base/packing.h"

namespace shellcube::query {
namespace {

using Kind = AnswerColumn::Kind;

constexpr std::uint64_t kVersion = 1;

void Pack(const AnswerColumn& column, Packer& out) {
  out.Number(std::to_underlying(column.kind));
  out.Values(column.column);
  if (column.kind == Kind::kWide) out.WideInts(column.wide);
  for (const std::string& decimal : column.decimals) out.Text(decimal);
}

AnswerColumn UnpackColumn(std::size_t rows, Unpacker& in) {
  const std::uint64_t kind = in.Number();
  if (!in.Require(kind <= std::to_underlying(Kind::kDecimal))) return {};
  AnswerColumn column{.kind = static_cast<Kind>(kind), .column = in.Values(rows)};
  if (column.kind == Kind::kWide) column.wide = in.WideInts(rows);
  while (column.kind == Kind::kDecimal && column.decimals.size() < rows && in.ok()) {
    column.decimals.emplace_back(in.Text());
  }
  return column;
}

}  // namespace

std::uint64_t MemoryBytes(const AnswerTable& table) {
  std::uint64_t bytes = table.rows * kValueBytes * (table.keys.size() + table.aggregates.size());
  for (const AnswerColumn& column : table.aggregates) {
    bytes += (column.wide.size() * sizeof(Int128)) + (column.decimals.size() * sizeof(std::string));
  }
  return bytes;
}

std::string Encode(const Answer& answer) {
  Packer out;
  out.Number(kVersion);
  out.Number(answer.tables.size());
  for (const AnswerTable& table : answer.tables) {
    out.Number(table.rows);
    out.Number(table.keys.size());
    for (const Column& key : table.keys) out.Values(key);
    out.Number(table.aggregates.size());
    for (const AnswerColumn& column : table.aggregates) Pack(column, out);
  }
  return std::move(out).Finish();
}

Result<Answer> DecodeAnswer(std::string_view bytes) {
  Unpacker in(bytes);
  in.Require(in.Number() == kVersion);
  Answer answer;
  for (std::uint64_t tables = in.Number(); tables > 0 && in.ok(); --tables) {
    AnswerTable& table = answer.tables.emplace_back();
    table.rows = in.Number();
    for (std::uint64_t keys = in.Number(); keys > 0 && in.ok(); --keys) {
      table.keys.push_back(in.Values(table.rows));
    }
    for (std::uint64_t columns = in.Number(); columns > 0 && in.ok(); --columns) {
      table.aggregates.push_back(UnpackColumn(table.rows, in));
    }
  }
  if (!in.finished()) {
    return Fail(code::kProtocol, "an answer is malformed or of another version",
                "Restart the gateway, so that its two halves run the same version of Shellcube.");
  }
  return answer;
}

}  // namespace shellcube::query
