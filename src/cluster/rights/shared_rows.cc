#include "cluster/rights/shared_rows.h"

#include <zstd.h>

#include <format>
#include <ranges>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/rights/shared_ids.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

// With it, a part is packed in a fraction of a second.
constexpr int kCompressionLevel = 9;

// The columns of a list that have those who left only its table, and those who left before that was
// made: see load::Leaving.
constexpr std::uint32_t kConfined = 1;
constexpr std::uint32_t kInherited = 2;

// Each holds a part, unpacked.
constexpr std::size_t kPartsAtOnce = 4;

pb::ShardKey KeyOf(const pb::Shared& shared) {
  pb::ShardKey key;
  key.set_kind(pb::SHARD_KIND_SHARED);
  key.set_id(shared.shard());
  return key;
}

}  // namespace

std::string PackPart(const pb::SharedRows& rows, std::uint64_t salt) {
  const std::string plain = rows.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kCompressionLevel);
  SC_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  // A frame that Zstandard skips.
  const struct {
    std::uint32_t magic = ZSTD_MAGIC_SKIPPABLE_START;
    std::uint32_t bytes = sizeof(std::uint64_t);
    std::uint64_t salt;
  } frame{.salt = salt};
  return packed.append(reinterpret_cast<const char*>(&frame), sizeof frame);
}

std::size_t PlainBytes(std::string_view part) {
  const auto size = ZSTD_getFrameContentSize(part.data(), part.size());
  return size <= INT32_MAX ? size : 0;
}

Result<PartRows> PartRows::Of(const pb::Shared& shared, std::string_view part) {
  std::string plain(PlainBytes(part), '\0');
  PartRows rows;
  const auto is_whole = [&](const auto& row) { return row.values_size() == shared.columns_size(); };
  if (ZSTD_decompress(plain.data(), plain.size(), part.data(), part.size()) == plain.size() &&
      rows->ParseFromString(plain) && std::ranges::all_of(rows->rows(), is_whole)) {
    return rows;
  }
  return Fail(code::kCorrupt, std::format("the rows of {} are damaged", SharedSubject(shared)),
              "Share it again.");
}

Result<RowFilter> RowFilter::Of(const pb::Shared& shared, KeysOfColumn keys) {
  RowFilter filter;
  filter.shared_ = &shared;
  for (const pb::IdColumn& column : shared.ids().columns()) {
    WithdrawalKeys gone = SC_TRY(keys(column));
    const auto place =
        std::ranges::find(shared.columns(), column.name(), &pb::Shared::Column::name);
    if (!gone.empty())
      filter.columns_.emplace_back(place - shared.columns().begin(), std::move(gone));
  }
  return filter;
}

Result<std::optional<std::string>> RowFilter::Apply(std::string_view part) const {
  if (keeps_all()) return std::nullopt;
  const PartRows rows = SC_TRY(PartRows::Of(*shared_, part));
  const auto goes = [&](const pb::SharedRows::Row& row) {
    return std::ranges::any_of(columns_, [&](const auto& column) {
      return IsListed(column.second, row.values(column.first));
    });
  };
  if (google::protobuf::erase_if(*rows->mutable_rows(), goes) == 0) return std::nullopt;
  return PackPart(*rows, Checksum(part));
}

std::vector<pb::File> SharedParts::List(const pb::Shared& shared) const {
  if (shared.shard() == 0) return {FileNamed(DigestOf(shared.rows()), shared.rows().size())};
  for (const pb::Shard& shard : state_.shared_rows()) {
    if (shard.key().id() == shared.shard()) return {shard.files().begin(), shard.files().end()};
  }
  SC_CHECK(false);
}

Result<Bytes> SharedParts::Read(const pb::Shared& shared, const pb::File& part) {
  return shared.shard() == 0 ? Bytes::Own(std::string(shared.rows())) : files_.Get(part);
}

Result<bool> DeleteRows(net::Network& network, std::uint64_t change, pb::State& state,
                        pb::Shared& shared, KeysOfColumn keys) {
  const RowFilter filter = SC_TRY(RowFilter::Of(shared, keys));
  if (filter.keeps_all()) return false;
  if (shared.shard() == 0) {
    std::optional<std::string> left = SC_TRY(filter.Apply(shared.rows()));
    if (left) shared.set_rows(*left);
    return left.has_value();
  }
  pb::Shard& shard = *FindShard(state, KeyOf(shared));
  std::vector<std::optional<pb::File>> rewritten(shard.files().size());
  Files files(network, state.nodes());
  Status status = ParallelFor(rewritten.size(), kPartsAtOnce, [&](std::size_t part) -> Status {
    auto left = SC_TRY(filter.Apply(SC_TRY(files.Get(shard.files(static_cast<int>(part)))).view));
    if (left) rewritten[part] = SC_TRY(files.Put(change, shard, Bytes::Own(*std::move(left))));
    return {};
  });
  if (!status && status.error().Is(code::kDiskFull)) {
    status.error().remedy =
        std::format("Free some space to rewrite {}, or take it back with shellcube.unshare.",
                    SharedSubject(shared));
  }
  SC_TRY(status);
  for (auto [file, part] : std::views::zip(*shard.mutable_files(), rewritten))
    file = part.value_or(file);
  return std::ranges::any_of(rewritten, &std::optional<pb::File>::has_value);
}

Result<const Withdrawn::List*> Withdrawn::ListOf(const pb::Table& table) const {
  if (lists_.contains(table.id())) return &lists_.at(table.id());
  Files files(network_, state_.nodes());
  const auto list = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  List& keys = lists_[table.id()];
  for (const pb::ColumnDelta& column : list.columns()) {
    if (column.id() == kInherited && use_ != For::kNewShare) continue;
    keys.all.insert(column.values().begin(), column.values().end());
    if (column.id() != kConfined) keys.wide.insert(column.values().begin(), column.values().end());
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
  WithdrawalKeys wide;
  if (!tables.empty()) keys = SC_TRY(ListOf(*tables.front()))->all;
  for (const pb::Table* table : tables) {
    const List* listed = SC_TRY(ListOf(*table));
    absl::erase_if(keys, [&](std::int64_t key) { return !listed->all.contains(key); });
    wide.insert(listed->wide.begin(), listed->wide.end());
  }
  // Whoever left those with --only is still in a table that is missing, and may be restored.
  for (const std::string& name : column.tables()) {
    if (FindTable(state_, name) != nullptr && !own.empty()) continue;
    absl::erase_if(keys, [&](std::int64_t key) {
      return !wide.contains(key) &&
             std::ranges::none_of(state_.dropped_tables(), [&](const pb::ErasureRecord& dropped) {
               return dropped.table() == name &&
                      std::ranges::binary_search(dropped.withdrawn(), key);
             });
    });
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
