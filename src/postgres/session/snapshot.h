// One pinned version of the cluster: its tables, their dictionaries, and requests against them.
#pragma once

#include <limits>
#include <map>

#include "postgres/server.h"

namespace shellcube::postgres {

inline constexpr const char* kDerivedServer = "shellcube_derived";

// Or a derived one.
class FactTable {
 public:
  explicit FactTable(pb::PinnedTable table);
  FactTable(const FactTable&) = delete;
  FactTable& operator=(const FactTable&) = delete;

  [[nodiscard]] const pb::PinnedTable& description() const { return table_; }
  [[nodiscard]] const std::string& name() const { return table_.schema().name(); }
  // Its entity's name among fact tables. Empty if it has none.
  [[nodiscard]] const std::string& entity() const {
    return table_.has_derived() ? table_.derived().entity() : table_.schema().entity().name();
  }
  // The column behind a foreign table's, whatever its name in this version. Null if it has none.
  [[nodiscard]] const schema::ColumnRef* Find(Oid relation, AttrNumber attribute) const;
  // Here, or in the foreign table.
  [[nodiscard]] bool IsDropped(Oid relation, AttrNumber attribute) const;
  // Maps the dictionary on first use, until the backend next has no pin. Requires: a version that
  // has this table is pinned.
  [[nodiscard]] const schema::ColumnDictionary& Members(const schema::ColumnRef& column) const;
  // Where ShownMembers keeps its answers, by the policies' bytes and the level.
  using Shown = std::map<std::string, std::map<ColumnId, std::vector<std::int64_t>>>;
  [[nodiscard]] Shown& shown_members() const { return shown_members_; }

 private:
  pb::PinnedTable table_;
  absl::flat_hash_map<std::string, schema::ColumnRef> columns_;  // By schema::KeyOf.
  mutable std::weak_ptr<const schema::Dictionary> dictionary_;
  mutable Shown shown_members_;
};

using FactTables = std::vector<std::unique_ptr<FactTable>>;

// The schema::KeyOf of a foreign table's column. Empty if it has none.
std::string_view KeyOf(Oid relation, AttrNumber attribute);
// The id of the table that a foreign table was made for. A later namesake has another.
std::optional<std::uint32_t> TableIdOf(Oid relation);
// Whether it is the foreign table of one that an analyst has made.
bool IsDerived(Oid relation);
// Null if it is not among them, or if the gateway has set that foreign table aside.
const FactTable* FindTable(const FactTables& tables, Oid relation);

// The versions at which all of some tables' rows are known to have stood.
struct Versions {
  std::uint64_t first = 0;
  std::uint64_t last = std::numeric_limits<std::uint64_t>::max();
};

// What has been read beside one snapshot of PostgreSQL's: see session/one_version.h.
struct VersionsRead {
  Versions local;  // Tables that were last changed on this gateway.
  Versions others;
};

struct Outcome {
  const pb::BackendReply* reply;
  const query::Answer* answer;  // In the current memory context. Null if failed or only planned.
};

// Empty until first used. From then on it holds one version for as long as it lives.
class Snapshot {
 public:
  using Clock = std::chrono::steady_clock;

  // The newest version that this backend has been told of. It may no longer be pinned.
  struct News {
    std::uint64_t connection = 0;
    std::uint64_t version = 0;
    std::uint64_t step = 0;                    // Of this transaction's drafts, which `tables` has.
    std::uint64_t number = 0;                  // By which requests name those two.
    std::shared_ptr<const FactTables> tables;  // Null before the first.
    std::uint64_t access_serial = 0;
    Clock::time_point asked;
  };
  static const News& Latest();
  static void Look();  // Brings that up to date.

  // The same, unless it is pinned and the transaction's drafts have changed since. Then it gives
  // another of that version, which has them.
  static std::shared_ptr<Snapshot> WithPresentDrafts(std::shared_ptr<Snapshot> snapshot);

  Snapshot() = default;
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot();

  // Takes the newest version, unless it has one, and in it the present or the release that
  // `shellcube.release` names. Raises if that has changed since the first call. The rest require
  // it.
  void Pin();
  // Only the first half, which is enough for the next four.
  void PinVersion();

  [[nodiscard]] bool is_pinned() const { return present_.tables != nullptr || base_ != nullptr; }
  // Gives up its version for the newest. Requires: nothing has been read at it.
  void PinAnew();
  // Whether both give the session the same facts. Requires: both have a version.
  [[nodiscard]] bool HasSameFacts(const Snapshot& other) const;

  // The rights of this serial or later have none of the shared rows that the version has lost.
  [[nodiscard]] std::uint64_t erasure_serial() const { return erasure_serial_; }
  [[nodiscard]] std::uint64_t access_serial() const { return access_serial_; }
  [[nodiscard]] std::uint64_t saved_serial() const { return saved_serial_; }
  // The number by which requests name it, which with drafts is not the cluster's own.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] std::uint64_t cluster_version() const { return cluster_version_; }
  [[nodiscard]] bool has_drafts() const { return step_ != 0; }
  [[nodiscard]] bool reads_release() const { return !read_.release.empty(); }
  [[nodiscard]] std::uint64_t epoch() const { return read_.epoch; }
  // For listings: the present ones, even under a release.
  [[nodiscard]] const FactTables& tables() const { return *present_.tables; }
  // The table behind a foreign table.
  [[nodiscard]] const FactTable& Table(Oid relation) const;
  // The only way to the facts. The statement's policies go with every request.
  // With `slices`, it reads only those. Requires: `cuboid` is in an arena.
  [[nodiscard]] Outcome Run(const FactTable& table, pb::Cuboid& cuboid, bool plan_only,
                            const pb::SliceRange* slices = nullptr) const;

  // The newest access serial as its statement began, if that calls a function. It needs no pin.
  std::optional<std::uint64_t> serial_at_start;

  // What session/one_version.cc keeps. It is the same whatever the drafts.
  struct Readings {
    std::shared_ptr<Snapshot> later;  // For statements within its own that have newer snapshots.
    std::map<std::pair<TransactionId, std::uint32_t>, VersionsRead> by_snapshot;
  };
  [[nodiscard]] Readings& readings() { return base_ ? base_->readings_ : readings_; }

 private:
  struct Facts {
    std::string release;  // Empty for the present.
    std::uint64_t epoch = 0;
    std::shared_ptr<const FactTables> tables;
  };

  void Unpin();
  [[nodiscard]] const Facts& OpenRelease(const char* name) const;

  std::shared_ptr<Snapshot> base_;  // If set, this one takes its version.
  std::uint64_t step_ = 0;
  std::uint64_t connection_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t cluster_version_ = 0;
  std::uint64_t erasure_serial_ = 0;
  std::uint64_t access_serial_ = 0;
  std::uint64_t saved_serial_ = 0;
  Facts present_;
  Facts read_;
  Readings readings_;
};

}  // namespace shellcube::postgres
