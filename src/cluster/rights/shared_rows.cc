#include "cluster/rights/shared_rows.h"

#include <zstd.h>

#include <atomic>
#include <format>
#include <ranges>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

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

const pb::Shard& ShardOf(const pb::Shared& shared, const pb::State& state) {
  const auto found = std::ranges::find(state.shared_rows(), shared.shard(),
                                       [](const pb::Shard& one) { return one.key().id(); });
  SC_CHECK(found != state.shared_rows().end());
  return *found;
}

std::unexpected<Error> Damaged(const pb::Shared& shared) {
  return Fail(code::kCorrupt, std::format("the rows of {} are damaged", SharedSubject(shared)),
              "Share it again.");
}

Result<std::string> Unpack(const pb::Shared& shared, std::string_view packed) {
  std::optional<std::string> plain = Decompress(packed);
  if (!plain) return Damaged(shared);
  return *std::move(plain);
}

std::string_view PackedMarks(const pb::Shared& shared, std::size_t part) {
  if (std::cmp_greater_equal(part, shared.marked_rows_size())) return {};
  return shared.marked_rows(static_cast<int>(part));
}

Result<std::string> MarksOf(const pb::Shared& shared, std::size_t part, std::size_t rows) {
  if (PackedMarks(shared, part).empty()) return std::string(rows, '\0');
  std::string marks = SC_TRY(Unpack(shared, PackedMarks(shared, part)));
  if (marks.size() != rows) return Damaged(shared);
  return marks;
}

void EraseMarked(std::string_view marks, pb::SharedRows& rows) {
  int kept = 0;
  for (int row = 0; row < rows.rows_size(); ++row) {
    if (marks[row] == 0) rows.mutable_rows()->SwapElements(kept++, row);
  }
  rows.mutable_rows()->DeleteSubrange(kept, rows.rows_size() - kept);
}

}  // namespace

std::string Compress(std::string_view plain, int level) {
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), level);
  SC_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

std::optional<std::string> Decompress(std::string_view packed) {
  std::string plain(PlainBytes(packed), '\0');
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != plain.size())
    return std::nullopt;
  return plain;
}

std::string PackPart(const pb::SharedRows& rows, std::uint64_t salt, int level) {
  std::string packed = Compress(rows.SerializeAsString(), level);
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
  const std::string plain = SC_TRY(Unpack(shared, part));
  PartRows rows;
  const auto is_whole = [&](const auto& row) { return row.values_size() == shared.columns_size(); };
  if (rows->ParseFromString(plain) && std::ranges::all_of(rows->rows(), is_whole)) return rows;
  return Damaged(shared);
}

std::string_view AsId(std::string_view value, std::string_view type) {
  if (type.starts_with("character(") || type == "bpchar")
    return value.substr(0, value.find_last_not_of(' ') + 1);
  const std::size_t last = value.find_last_not_of('0');
  return type.starts_with("numeric") && last != std::string_view::npos && value[last] == '.'
             ? value.substr(0, last)
             : value;
}

GoneIds::GoneIds(const pb::IdColumn& column, WithdrawalKeys keys)
    : keys_(std::move(keys)),
      were_text_(column.entity().type() != pb::TYPE_TEXT && MayHaveHashes(keys_)) {}

bool GoneIds::Has(std::string_view id) const {
  std::int64_t number = 0;
  return IsListed(keys_, id) ||
         (were_text_ && absl::SimpleAtoi(id, &number) && IsListedAsText(keys_, number));
}

Result<RowFilter> RowFilter::Of(const pb::Shared& shared, KeysOfColumn keys) {
  RowFilter filter;
  filter.shared_ = &shared;
  for (const pb::IdColumn& column : shared.ids().columns()) {
    WithdrawalKeys gone = SC_TRY(keys(column));
    if (gone.empty()) continue;
    const auto place =
        std::ranges::find(shared.columns(), column.name(), &pb::Shared::Column::name);
    filter.columns_.emplace_back(static_cast<int>(place - shared.columns().begin()),
                                 GoneIds(column, std::move(gone)),
                                 place != shared.columns().end() ? place->type() : "");
  }
  return filter;
}

bool RowFilter::Mark(const pb::SharedRows& rows, std::string& marks) const {
  bool has_marked = false;
  for (auto [row, mark] : std::views::zip(rows.rows(), marks)) {
    if (mark != 0 || std::ranges::none_of(columns_, [&](const Ids& ids) {
          return ids.gone.Has(AsId(row.values(ids.place), ids.type));
        }))
      continue;
    mark = 1;
    has_marked = true;
  }
  return has_marked;
}

Result<std::optional<std::string>> RowFilter::Apply(std::string_view part) const {
  if (keeps_all()) return std::nullopt;
  const PartRows rows = SC_TRY(PartRows::Of(*shared_, part));
  std::string marks(rows->rows().size(), '\0');
  if (!Mark(*rows, marks)) return std::nullopt;
  EraseMarked(marks, *rows);
  return PackPart(*rows, Checksum(part));
}

std::vector<std::string> SharedParts::Digests(const pb::Shared& shared) const {
  if (shared.shard() == 0) return {DigestOf(shared.rows()).Hex()};
  std::vector<std::string> digests;
  for (const pb::File& file : ShardOf(shared, state_).files()) {
    const std::string_view marks = PackedMarks(shared, digests.size());
    digests.push_back(DigestOf(file).Hex() + (marks.empty() ? "" : DigestOf(marks).Hex()));
  }
  return digests;
}

Result<PartRows> SharedParts::Read(const pb::Shared& shared, std::size_t part) {
  if (shared.shard() == 0) return PartRows::Of(shared, shared.rows());
  const Bytes stored = SC_TRY(files_.Get(ShardOf(shared, state_).files(static_cast<int>(part))));
  PartRows rows = SC_TRY(PartRows::Of(shared, stored.view));
  EraseMarked(SC_TRY(MarksOf(shared, part, rows->rows().size())), *rows);
  return rows;
}

Result<bool> DeleteRows(net::Network& network, std::uint64_t change, pb::State& state,
                        pb::Shared& shared, KeysOfColumn keys) {
  const RowFilter filter = SC_TRY(RowFilter::Of(shared, keys));
  if (filter.keeps_all() && shared.marked_rows().empty()) return false;
  if (shared.shard() == 0) {
    std::optional<std::string> left = SC_TRY(filter.Apply(shared.rows()));
    if (left) shared.set_rows(*left);
    return left.has_value();
  }
  pb::Shard& shard = *FindShard(state, KeyOf(shared));
  std::vector<pb::File> parts(shard.files().begin(), shard.files().end());
  std::vector<std::string> left_marked(parts.size());
  std::atomic<bool> has_changed = false;
  Files files(network, state.nodes());
  SC_TRY(ParallelFor(parts.size(), kPartsAtOnce, [&](std::size_t part) -> Status {
    const bool was_marked = !PackedMarks(shared, part).empty();
    if (filter.keeps_all() && !was_marked) return {};
    const Bytes stored = SC_TRY(files.Get(parts[part]));
    const PartRows rows = SC_TRY(PartRows::Of(shared, stored.view));
    std::string marks = SC_TRY(MarksOf(shared, part, rows->rows().size()));
    const bool has_marked = filter.Mark(*rows, marks);
    if (!has_marked && !was_marked) return {};
    EraseMarked(marks, *rows);
    Result<pb::File> written =
        files.Put(change, shard, Bytes::Own(PackPart(*rows, Checksum(stored.view))));
    if (has_marked || written) has_changed = true;
    if (!written && written.error().Is(code::kDiskFull)) {
      left_marked[part] = Compress(marks);
    } else {
      parts[part] = SC_TRY(std::move(written));
    }
    return {};
  }));
  shard.mutable_files()->Assign(parts.begin(), parts.end());
  if (std::ranges::all_of(left_marked, std::ranges::empty)) left_marked.clear();
  shared.mutable_marked_rows()->Assign(left_marked.begin(), left_marked.end());
  return has_changed.load();
}

Result<const Withdrawn::List*> Withdrawn::ListOf(const pb::Table& table) const {
  if (lists_.contains(table.id())) return &lists_.at(table.id());
  Files files(network_, state_.nodes());
  const auto list = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  List& keys = lists_[table.id()];
  for (const pb::ColumnDelta& column : list.columns()) {
    if (column.id() == kUnseenColumn || (column.id() == kInherited && use_ != For::kNewShare))
      continue;
    keys.all.insert(column.values().begin(), column.values().end());
    if (column.id() != kConfined) keys.wide.insert(column.values().begin(), column.values().end());
  }
  return &keys;
}

WithdrawalKeys Withdrawn::OfDroppedTables(const pb::IdColumn& column, EntityId entity) const {
  WithdrawalKeys keys;
  for (const pb::ErasureRecord& dropped : state_.dropped_tables()) {
    if (IdOf(dropped.entity()) != entity) continue;
    if (!dropped.unrelated().empty() && use_ != For::kNewShare) continue;
    const bool is_sole =
        std::ranges::count(column.tables(), dropped.table()) == column.tables_size();
    for (const std::int64_t key : dropped.withdrawn()) {
      if (is_sole || !std::ranges::binary_search(dropped.confined(), key)) keys.insert(key);
    }
  }
  return keys;
}

Result<WithdrawalKeys> Withdrawn::Of(const pb::IdColumn& column, EntityId entity) const {
  std::vector<const pb::Table*> own;
  std::vector<const pb::Table*> others;
  for (const pb::Table& table : LiveTables(state_)) {
    if (IdOf(table.schema().entity()) != entity) continue;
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
  for (const std::uint64_t entity : column.entities())
    keys.merge(SC_TRY(Of(column, EntityId{entity})));
  return keys;
}

}  // namespace shellcube::cluster
