#include "cluster/catalog/shared.h"

#include <absl/strings/numbers.h>
#include <zstd.h>

#include <format>
#include <ranges>

#include "cluster/runtime/config.h"
#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

// One is a record of the catalog, whose transactions take 1.5 MiB.
constexpr std::size_t kMostBytes = 1 << 20;
// They are part of the state, which every commit writes and every gateway then reads.
constexpr std::size_t kMostBytesInAll = 8 << 20;
// So that no analyst can take all the room, or keep the gateways busy making tables.
constexpr std::size_t kMostBytesOfAuthor = kMostBytesInAll / 2;
constexpr std::size_t kLeastBytesCounted = 4 << 10;
constexpr int kCompressionLevel =
    9;  // With it, the most rows that fit are packed in under a second.

std::string Compressed(const pb::SharedRows& rows) {
  const std::string plain = rows.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kCompressionLevel);
  SC_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

// Rows that compress to nothing still take each gateway's time and disk.
std::size_t BytesCounted(const pb::Shared& shared) {
  constexpr std::size_t kMostCompression = 16;  // Lists of ids compress about four times.
  const std::string& rows = shared.rows();
  const std::size_t plain = rows.empty() ? 0 : ZSTD_getFrameContentSize(rows.data(), rows.size());
  return std::max({shared.ByteSizeLong(), plain / kMostCompression, kLeastBytesCounted});
}

Status CheckRoom(const pb::Access& access, const pb::Shared& added) {
  std::size_t in_all = 0;
  std::size_t of_author = 0;
  for (const pb::Shared& shared : access.shared()) {
    const std::size_t bytes = BytesCounted(shared);
    in_all += bytes;
    if (shared.author() == added.author()) of_author += bytes;
  }
  const auto refuse = [](std::string_view what, std::size_t bytes, std::size_t most) {
    return Fail(code::kLimit,
                std::format("{} would take {} KiB compressed, and the limit is {} KiB", what,
                            bytes >> 10, most >> 10),
                "Share a view that selects the rows, take back something else with "
                "shellcube.unshare, or have an operator load the rows as a table.");
  };
  if (BytesCounted(added) > kMostBytes)
    return refuse(added.name(), BytesCounted(added), kMostBytes);
  if (of_author > kMostBytesOfAuthor)
    return refuse("all that you share", of_author, kMostBytesOfAuthor);
  if (in_all > kMostBytesInAll) return refuse("all that is shared", in_all, kMostBytesInAll);
  return {};
}

Status Apply(pb::Access& access, const pb::Shared& shared, bool unshare) {
  const bool is_administrator = shared.author() == kAdministrator;
  const pb::Group* group = FindNamed(access.groups(), shared.group());
  if (group == nullptr ||
      (!is_administrator && !std::ranges::contains(group->members(), shared.author()))) {
    return Fail(code::kDenied, std::format("you are in no group \"{}\"", shared.group()),
                "An operator adds members with `shellcube group join`.");
  }
  auto& all = *access.mutable_shared();
  const auto old = std::ranges::find(all, SharedSubject(shared), SharedSubject);
  if (old == all.end() && unshare) {
    return Fail(code::kNotFound, std::format("there is no {}", SharedSubject(shared)));
  }
  if (old != all.end()) {
    if (old->author() != shared.author() && !is_administrator &&
        std::ranges::contains(group->members(), old->author())) {
      return Fail(code::kDenied, std::format("{} is {}'s", SharedSubject(shared), old->author()),
                  "Only its author or the administrator can replace it or take it back.");
    }
    all.erase(old);
  }
  if (unshare) return {};
  *all.Add() = shared;
  return CheckRoom(access, shared);
}

}  // namespace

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

Result<bool> Withdrawn::Update(net::Network& network, const pb::State& state) {
  std::string sources;
  for (const pb::Table& table : LiveTables(state)) {
    for (const pb::File& file : SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files()) {
      sources += std::format("{}{:x}{:x} ", table.schema().entity().name(), file.hash_high(),
                             file.hash_low());
    }
  }
  sources += std::to_string(state.dropped_tables_size());
  if (sources == sources_) return false;

  std::map<std::string, Keys> keys;
  const auto add = [&](const pb::ColumnSchema& entity, const auto& values) {
    Keys& of_name = keys[entity.name()];
    (entity.type() == pb::TYPE_TEXT ? of_name.of_texts : of_name.of_integers)
        .insert(values.begin(), values.end());
  };
  Files files(network, state.nodes());
  for (const pb::Table& table : LiveTables(state)) {
    const auto list = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
    for (const auto& column : list.columns()) add(table.schema().entity(), column.values());
  }
  for (const auto& dropped : state.dropped_tables()) add(dropped.entity(), dropped.withdrawn());
  keys_ = std::move(keys);
  sources_ = std::move(sources);
  return true;
}

Result<bool> Withdrawn::DeleteFrom(pb::Shared& shared) const {
  std::vector<std::pair<int, const Keys*>> columns;
  for (int column = 0; column < shared.columns_size(); ++column) {
    const auto keys = keys_.find(shared.columns(column).name());
    if (keys != keys_.end()) columns.emplace_back(column, &keys->second);
  }
  if (columns.empty()) return false;
  pb::SharedRows rows = SC_TRY(RowsOf(shared));
  const auto gone = std::ranges::remove_if(*rows.mutable_rows(), [&](const auto& row) {
    return std::ranges::any_of(columns, [&](const auto& column) {
      const std::string_view id = row.values(column.first);
      std::int64_t number = 0;
      // A numeric column writes 17 as 17.0.
      return column.second->of_texts.contains(WithdrawalKey(id).value_or(0)) ||
             (absl::SimpleAtoi(id.substr(0, id.find('.')), &number) &&
              column.second->of_integers.contains(number));
    });
  });
  if (gone.empty()) return false;
  rows.mutable_rows()->erase(gone.begin(), gone.end());
  shared.set_rows(Compressed(rows));
  return true;
}

Result<std::uint64_t> Share(Cluster& cluster, const pb::SharingRequest& request) {
  const SnapshotPtr snapshot = SC_TRY(cluster.Published());
  pb::Shared shared = request.shared();
  if (!request.unshare() && shared.query().empty()) {
    shared.set_rows(Compressed(request.rows()));
    Withdrawn withdrawn;
    SC_TRY(withdrawn.Update(cluster.network(), snapshot->state));
    SC_TRY(withdrawn.DeleteFrom(shared));
  }
  return EditAccess(cluster.catalog(), snapshot->state,
                    [&](pb::Access& access) { return Apply(access, shared, request.unshare()); });
}

// One at a time, since together they may not fit a transaction.
Status ForgetWithdrawn(Catalog& catalog, const pb::State& state, const Withdrawn& withdrawn) {
  for (bool found = true; found;) {
    SC_TRY(EditAccess(catalog, state, [&](pb::Access& access) -> Status {
      found = false;
      for (pb::Shared& shared : *access.mutable_shared()) {
        found = found || SC_TRY(withdrawn.DeleteFrom(shared));
      }
      return {};
    }));
  }
  return {};
}

}  // namespace shellcube::cluster
