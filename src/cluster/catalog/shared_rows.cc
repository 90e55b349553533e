#include "cluster/catalog/shared_rows.h"

#include <zstd.h>

#include <format>
#include <ranges>

#include "cluster/catalog/shared_ids.h"
#include "cluster/catalog/users.h"
#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

// With it, the most rows that fit are packed in under a second.
constexpr int kCompressionLevel = 9;

// The column of a list that has those who left before its table was made: see load::Leaving.
constexpr std::uint32_t kInherited = 2;

}  // namespace

std::string Compressed(const pb::SharedRows& rows) {
  const std::string plain = rows.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kCompressionLevel);
  SC_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

Result<pb::SharedRows> RowsOf(const pb::Shared& shared) {
  const std::string& packed = shared.rows();
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string plain(size <= INT32_MAX ? size : 0, '\0');
  pb::SharedRows rows;
  const auto is_whole = [&](const auto& row) { return row.values_size() == shared.columns_size(); };
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) == size &&
      rows.ParseFromString(plain) && std::ranges::all_of(rows.rows(), is_whole)) {
    return rows;
  }
  return Fail(code::kCorrupt, std::format("the rows of {} are damaged", SharedSubject(shared)),
              "Share it again.");
}

Result<bool> DeleteRows(pb::Shared& shared,
                        absl::FunctionRef<Result<WithdrawalKeys>(const pb::IdColumn&)> keys) {
  bool has_deleted = false;
  for (const pb::IdColumn& column : shared.ids().columns()) {
    const WithdrawalKeys gone = SC_TRY(keys(column));
    if (gone.empty()) continue;
    const auto index = static_cast<int>(
        std::ranges::find(shared.columns(), column.name(), &pb::Shared::Column::name) -
        shared.columns().begin());
    const auto goes = [&](const auto& row) { return IsListed(gone, row.values(index)); };
    pb::SharedRows rows = SC_TRY(RowsOf(shared));
    if (google::protobuf::erase_if(*rows.mutable_rows(), goes) == 0) continue;
    shared.set_rows(Compressed(rows));
    has_deleted = true;
  }
  return has_deleted;
}

Result<const WithdrawalKeys*> Withdrawn::ListOf(const pb::Table& table) const {
  if (lists_.contains(table.id())) return &lists_.at(table.id());
  Files files(network_, state_.nodes());
  const auto list = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  WithdrawalKeys& keys = lists_[table.id()];
  for (const pb::ColumnDelta& column : list.columns()) {
    if (column.id() != kInherited || use_ == For::kNewShare)
      keys.insert(column.values().begin(), column.values().end());
  }
  return &keys;
}

WithdrawalKeys Withdrawn::OfDroppedTables(const pb::IdColumn& column,
                                          const pb::ColumnSchema& entity) const {
  WithdrawalKeys keys;
  for (const pb::ErasureRecord& dropped : state_.dropped_tables()) {
    if (!IsSameEntity(dropped.entity(), entity)) continue;
    if (!dropped.unrelated().empty() && use_ != For::kNewShare) continue;
    const bool is_sole =
        std::ranges::count(column.tables(), dropped.table()) == column.tables_size();
    for (const std::int64_t key : dropped.withdrawn()) {
      if (is_sole || !std::ranges::binary_search(dropped.confined(), key)) keys.insert(key);
    }
  }
  return keys;
}

Result<WithdrawalKeys> Withdrawn::Of(const pb::IdColumn& column,
                                     const pb::ColumnSchema& entity) const {
  std::vector<const pb::Table*> own;
  std::vector<const pb::Table*> others;
  for (const pb::Table& table : LiveTables(state_)) {
    if (!IsSameEntity(table.schema().entity(), entity)) continue;
    (std::ranges::contains(column.tables(), table.schema().name()) ? own : others)
        .push_back(&table);
  }
  const std::vector<const pb::Table*>& tables = own.empty() ? others : own;
  WithdrawalKeys keys;
  if (!tables.empty()) keys = *SC_TRY(ListOf(*tables.front()));
  for (const pb::Table* table : tables | std::views::drop(1)) {
    const WithdrawalKeys* listed = SC_TRY(ListOf(*table));
    absl::erase_if(keys, [&](std::int64_t key) { return !listed->contains(key); });
  }
  if (own.empty()) keys.merge(OfDroppedTables(column, entity));
  return keys;
}

Result<WithdrawalKeys> Withdrawn::operator()(const pb::IdColumn& column) const {
  WithdrawalKeys keys;
  for (const pb::ColumnSchema& entity : EntitiesOf(column, state_))
    keys.merge(SC_TRY(Of(column, entity)));
  return keys;
}

}  // namespace shellcube::cluster
